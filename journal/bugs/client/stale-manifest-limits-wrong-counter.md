# The first load after a parallel line was added limited one line

Case `control/stale_manifest_limits_wrong_counter`, found on real processes by an independent tester (a model). Sites booked 700 MW across a border of 300 MW.

- **Cause:** The file was read with the stored topology. The newer manifest arrived with the first connection, but only an unknown name caused a repetition.
- **Fix:** A command refreshes the manifest when it first uses the topology, and `load_limits` before it reads. The gateway that replies may itself be outdated, so a load also compares the topology after its previews, which reach the regions that will apply it, and reads the file again if it differs. Nothing is repeated after a write.
- **Considered:** Refreshing before every command. A shift request resolves no name that can change its meaning, so it would only be slower.
- **Cost:** One more connection for each line command, export and `events`. Attempts start 250 ms apart, so that a silent gateway delays a curtailment by that much, and not by a quarter of the timeout. If all gateways are silent, a command fails after twice its timeout.
- **Test:** `tests/gateway/test_previous_manifest.py`.

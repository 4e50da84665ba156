# A round that release 0.1.0 had sealed formed the gradient quorum

Found by a developer (a model), when `test_upgrade.py` got no model for 300 s on a loaded machine. It was never released.

- **Cause.** A header of 0.1.0 has no activity, and reads as fully active. If such a round was sealed at the stop, the upgraded operators added their gradients in the next one. The holders refused that sum, so nothing leaked, but a second round waited for its timeout of 120 s.
- **Fix.** Activities count only after one chunk of the round has verified, which a chunk of 0.1.0 does not.
- **Cost and limits.** The sealed round itself still waits for its timeout.
- **Test.** `tests/rounds/test_manifest_activities.py`

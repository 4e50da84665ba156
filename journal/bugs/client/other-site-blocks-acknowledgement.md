# A script that was open for one site blocked acknowledgements for another

Case `other_site_blocks_acknowledgement`, found on real processes by an independent tester (a model). A replaced shift of site 1 stayed held, without a warning, while the same script ran for site 2.

- **Cause:** A program's lock did not depend on the site. `close` did not warn of a replaced shift that waited for another client.
- **Fix:** Each program and site has a range of the lock file, in which a client locks its own byte. `close` warns. A range for each source region was only considered: a client that has not subscribed to the region may still run the load.
- **Cost:** A fleet holds one lock for each site, and the kernel searches a file's locks linearly: locking 1,000 sites took 11 ms of CPU time, and 9,000 took 1.0 s (one run each).
- **Test:** `test_program_is_open_only_for_the_sites_of_its_open_clients` in `tests/client/test_request_log.py`.

# Sites downloaded an unchanged model in each round

Found by reading, and reproduced with a real model server.

- **Cause:** Each new certificate started a download, although a round that learns nothing certifies the same 3 MB. Each site of a fleet also downloaded its own copy.
- **Fix:** A process keeps the last verified file, also the one that it read at its start, and uses it for any certificate with that digest. The simulator and `bench models` still download for each site, since they generate load.
- **Cost:** 3 MB of memory for each process. Each site still writes the file again with its new certificate.
- **Test:** `tests/site/test_distribution.py::test_unchanged_model_is_downloaded_once`.

# Two slow readers blocked a gateway's model downloads

A lead from an independent tester (a model), reproduced in a unit test. Another operator's download got no bytes while two clients were reading slowly.

- **Cause.** A download held one of the gateway's two slots while it waited for its client.
- **Fix.** The two shared slots cover only the fetches from the aggregators. Each operator has two downloads of its own.
- **Cost.** The gateway can buffer 8 MiB of chunks for each operator, instead of in total.
- **Test.** `tests/gateway/test_model_downloads.py`

# An aborted download kept its slot

Case `aborted_download_keeps_slot`, found on real processes by an independent tester (a model). Fixed. After two aborted model downloads, an operator's next one took 14 to 32 s instead of 0.3 s. Release 0.3.0 has it too.

- **Cause.** The HTTP server never closed a streamed response's generator, which held its semaphore until a garbage collection.
- **Fix.** The server closes the generator of every streamed response, also of event streams. It has no cost.
- **Test.** `tests/transport/test_http_server.py::test_disconnection_closes_the_generator_of_a_streamed_response`

# A dropped connection kept its output

Case `closed_connections_keep_output`, found by an independent tester (a model). After 150 fleet connections were dropped for slow reading, a gateway kept 1.7 GB.

- **Cause.** A fleet's stream and its handler referenced each other, and through the carrier its unsent output. A gateway runs a full garbage collection by the number of objects, not by their bytes.
- **Fix.** Closing a TLS stream frees its output, and closing a fleet's stream breaks the cycle. An HTTP connection also frees its unfinished body.
- **Cost.** None.
- **Test.** `test_dropped_connection_keeps_no_output`

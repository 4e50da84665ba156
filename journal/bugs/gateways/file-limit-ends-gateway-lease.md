# A gateway at its file limit lost its lease

Case `file_limit_ends_gateway_lease`, found by an independent tester (a model). With more idle connections than files, both gateways rejected every request of the connected sites.

- **Cause.** The listener took every free descriptor, and each renewal of the lease needs a new socket.
- **Fix.** A listener accepts only while the lowest free descriptor is below 15/16 of the limit. That covers all listeners of a process without a shared count.
- **Cost.** Three system calls for each accepted connection. One site can still use up the connections, so that new ones wait.
- **Test.** `test_listener_leaves_descriptors_for_other_connections`

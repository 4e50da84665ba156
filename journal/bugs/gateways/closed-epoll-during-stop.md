# A planned stop logged "I/O operation on closed epoll object"

A lead of an independent tester (a model). Fixed, at no cost.

- **Cause.** A connection that was established after the Raft driver had closed tried to join its closed `ConnectionGroup`. The `ValueError` closed the connection, and was logged as an error with a traceback.
- **Fix.** A closed group refuses it, so it closes with the warning "this node is stopping".
- **Test.** `tests/transport/test_engine.py::test_closed_engine_refuses_a_connection`, since the engine has replaced the group

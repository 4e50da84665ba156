"""The compiled I/O loop of a node: it polls, decrypts, calls stages, encrypts and sends."""

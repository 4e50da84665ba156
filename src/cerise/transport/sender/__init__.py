"""A thread that encrypts and sends the frames of a busy node."""

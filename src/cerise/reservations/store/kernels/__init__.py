"""Kernels that write and read sealed files. They run in threads, without the GIL."""

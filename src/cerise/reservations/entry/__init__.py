"""The log entry of cluster version 6: its layout, and the kernels that write and read it."""

"""TLS connections that kernels read and write many at a time (journal/gateway-kernels.md)."""

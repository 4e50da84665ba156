"""Wire formats and their rules, shared by clients, gateways and replicas. It does no I/O."""

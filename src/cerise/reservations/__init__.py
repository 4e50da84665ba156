"""The replicated reservation state machine and its server."""

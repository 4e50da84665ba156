"""What every server process needs: its directory, manifest, TLS, logs, metrics and health."""

"""The model distribution benchmark: real rounds, real operators and simulated sites."""

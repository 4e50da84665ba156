"""The load-shift benchmark: workloads, load generator, history checker and serial arbiter."""

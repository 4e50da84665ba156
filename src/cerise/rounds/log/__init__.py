"""The replicated round log: commands, state, transitions and deadlines, without I/O."""

"""The parts of the planner: its time axis, its costs and its solvers."""

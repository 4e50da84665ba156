"""The shared model: its parameters, its network and its files."""

"""The replica process: its loop, connections and input checks."""

"""Creating an alliance, changing its members, and running its nodes on one machine."""

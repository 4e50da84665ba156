"""What only the leader does. This state is volatile, and lives for one term."""

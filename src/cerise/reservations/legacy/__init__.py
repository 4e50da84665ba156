"""What only replays or converts the logs, snapshots and files of cluster versions before 5."""

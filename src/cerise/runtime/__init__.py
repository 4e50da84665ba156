"""Process services that every role uses."""

"""The site scheduler."""

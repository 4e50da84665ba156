"""A site: it follows its operator's models, plans its load and requests shifts (docs/sites.md)."""

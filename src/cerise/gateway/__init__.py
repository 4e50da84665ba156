"""The site-facing gateway."""

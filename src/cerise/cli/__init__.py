"""The cerise command."""

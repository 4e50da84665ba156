"""An independent check of the sites of a fleet, on what their equipment was told."""

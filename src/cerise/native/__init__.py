"""Building blocks of compiled code that several packages share."""

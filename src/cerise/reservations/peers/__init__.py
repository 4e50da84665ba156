"""The streams between regions: their frames, and each replica's volatile end of them."""

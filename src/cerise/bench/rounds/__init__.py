"""The benchmark of training rounds."""

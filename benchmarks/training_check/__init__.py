"""An independent check of the training rounds, on a capture of their traffic."""

"""One round of training: an operator's update, and the step on the sum of updates."""

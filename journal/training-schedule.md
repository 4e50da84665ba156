# A schedule that keeps the model learning

In progress.

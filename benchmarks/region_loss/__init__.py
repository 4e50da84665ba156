"""Region losses on real processes, with a checker that shares nothing with `cerise.bench`."""

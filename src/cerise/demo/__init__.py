"""The demonstration: the whole system on one machine, with faults and a check of the promises."""

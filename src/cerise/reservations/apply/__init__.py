"""The kernels that apply an entry: requests of sites, messages of peers and commands."""

"""A fault campaign on an aged store, with clients and checks that are written from the manual."""

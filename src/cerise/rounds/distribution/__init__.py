"""How an operator serves published models to its own sites over HTTPS."""

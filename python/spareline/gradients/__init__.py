"""How gradients leave a host, are summed between groups, and come back."""

"""What the package needs from inside PyTorch: its private names, and CUDA graphs."""

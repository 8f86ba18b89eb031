"""What comes out is what went in, whatever its type."""

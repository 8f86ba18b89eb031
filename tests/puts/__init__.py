"""How a value gets into the store, and to its backup."""

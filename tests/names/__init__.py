"""Published names, and the names of workers."""

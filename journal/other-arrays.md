# Other libraries' arrays

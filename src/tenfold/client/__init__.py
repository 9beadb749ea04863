"""Reading and saving files. Servers read through this layer too when they repair."""

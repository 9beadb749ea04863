"""The gateway, which gives ciphertext to whoever has a link, and the page that checks and decrypts it."""

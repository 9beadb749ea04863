"""Ways to use Tenfold other than its own API."""

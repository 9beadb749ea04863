"""Reading what earlier releases stored in directories, and finishing what they left half done."""

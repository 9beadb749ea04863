"""`python -m tenfold` is the `tenfold` command."""

import sys

from tenfold.cli.main import main

sys.exit(main())

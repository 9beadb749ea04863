"""`tenfold://CAP/path` and `tenfold://alias:path` for pandas, Dask, Jupyter and whatever else speaks fsspec."""

from tenfold.frontends.fsspec.filesystem import TenfoldFileSystem

__all__ = ["TenfoldFileSystem"]

import pytest


@pytest.fixture
def small_limits(monkeypatch):
    """Scale the store down, so that a few edits split leaves, fill logs and packs, and overflow every cache."""
    limits = {
        "packs.MIN_PACK_BYTES": 96 << 10,
        "packs.FLUSH_BYTES": 24 << 10,
        "packs.SYNC_BYTES": 48 << 10,
        "cleaner.MIN_DEAD_BYTES": 2 << 10,
        "cleaner.BATCH_BYTES": 64 << 10,
        "index.MAX_LEAF_ENTRIES": 2,
        "files.CACHED_FILES": 2,
        "pages.CACHED_PAGES": 3,
        "parts.MAX_LOG_BYTES": 192 << 10,
        "parts.MAX_DIRTY_FILES": 6,
        "upkeep.MAX_DIRTY_FILES": 6,
        "recovery.CHECKED_LEAVES": 0,
    }
    for name, value in limits.items():
        monkeypatch.setattr(f"tenfold.store.{name}", value)

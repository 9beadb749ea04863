import pytest


@pytest.fixture
def small_limits(monkeypatch):
    """Scale the store down, so that a few edits fold maps, fill logs and packs, and overflow every cache."""
    limits = {
        "packs.MIN_PACK_BYTES": 96 << 10,
        "packs.BUFFER_BYTES": 24 << 10,
        "packs.SYNC_BYTES": 48 << 10,
        "packs.JOB_BYTES": 16 << 10,
        "cleaner.MIN_DEAD_BYTES": 2 << 10,
        "cleaner.BATCH_BYTES": 64 << 10,
        "cleaner.MAX_LOOSE_NODES": 30,
        "cleaner.DEAD_ROW_BYTES": 3 << 10,
        "cleaner.BURIED_AT_ONCE": 12,
        "cleaner.PLOTS_AT_ONCE": 3,
        "graves.PLOT_GRAVES": 8,
        "catalog.MIN_SLICE_BYTES": 200,
        "catalog.MAX_SLICE_BYTES": 400,
        "catalog.STEP_BLOCKS": 2,
        "mirrors.PIECE_BLOCKS": 1,
        "packed.PAGE_RECORDS": 4,
        "recovery.CHECKED_ROWS": 0,
        "regions.REGION_LEVEL": 6,
        "regions.ROW_NODES": 4,
        "regions.WORTH_A_READ_NODES": 30,
        "regions.WASTED_CHUNKS": 4,
        "files.CACHED_BYTES": 4 << 10,
        "maps.PAGED_NODES": 12,
        "maps.PAGE_NODES": 4,
        "maps.CACHED_NODES": 40,
        "parts.MAX_LOG_BYTES": 256 << 10,
        "upkeep.MAX_DIRTY_FILES": 4,
        "catalog.SLACK_BYTES": 8 << 10,
    }
    for name, value in limits.items():
        monkeypatch.setattr(f"tenfold.store.{name}", value)

"""Small limits, so that small files and short runs reach the code for large uploads, evictions and cleaning."""

from unittest import mock

from tenfold.format.chunks import CHUNK_BYTES

_RUN_CHUNKS = 2
_SPLITTING_RUNS = "write.chunk_draft", "write.multipart", "read.snapshot", "local.source"
_SPLITTING_WINDOWS = "local.source", "read.reader", "read.readahead"
LIMITS = (
    {
        **{f"client.{module}.MAX_RUN_CHUNKS": _RUN_CHUNKS for module in _SPLITTING_RUNS},
        **{f"client.{module}.WINDOW_BYTES": _RUN_CHUNKS * CHUNK_BYTES for module in _SPLITTING_WINDOWS},
        "client.read.readahead.REGION_BYTES": _RUN_CHUNKS * CHUNK_BYTES,
    },
    {"peers.fetch._MAX_CACHED_NODES": 4, "peers.fetch._NODES_PER_REQUEST": 2},
    {f"{module}.INLINE_CHUNKS": 0 for module in ("peers.fetch", "client.read.snapshot")},
    {"protocol.file.editors.ALWAYS_KEPT": 1, "protocol.file.editors.RECENT_US": 0},
    {"client.cache.contents.MAX_CHUNKS": 1, "peers.known_tree.MAX_NODES": 4},
    {"client.cache.device.MAX_MEMORY_BYTES": 8192},
    {"server.repair.mender.SEGMENT_CHUNKS": 0, "server.repair.mender.MAX_SUPPLY_CHUNKS": 0},
    {"server.repair.pull.WINDOW_CHUNKS": 32, "server.repair.pull.MAX_SUPPLY_CHUNKS": 2},
    {"store.files.CACHED_BYTES": 0, "store.maps.CACHED_NODES": 4, "store.recovery.CHECKED_ROWS": 0},
    {"store.files.GRACE_S": 0.01},
    {"store.packs.MIN_PACK_BYTES": 16 << 10, "store.cleaner.MIN_DEAD_BYTES": 1024},
    {"store.upkeep.CHECKPOINT_S": 0.05, "store.upkeep.TICK_S": 0.05, "store.upkeep.IDLE_S": 0.1},
    {
        "store.regions.REGION_LEVEL": 5,
        "store.regions.ROW_NODES": 2,
        "store.maps.PAGED_NODES": 6,
        "store.maps.PAGE_NODES": 2,
        "store.catalog.MIN_SLICE_BYTES": 1,
    },
)


def cramp(world):
    """Lower some of the limits for the rest of the world's run."""
    for limits in LIMITS:
        if world.random.random() < 0.6:
            world.note(f"limits {limits}")
            for name, value in limits.items():
                world.patches.enter_context(mock.patch(f"tenfold.{name}", value))

"""Finds the blocks of a RocksDB table file with format version 5."""

FOOTER_SIZE = 53
FORMAT_VERSION_OFFSET_FROM_END = 12
BLOCK_TRAILER_SIZE = 5


def read_varint(contents, position):
    value = shift = 0
    while True:
        byte = contents[position]
        value, shift, position = value | (byte & 127) << shift, shift + 7, position + 1
        if byte < 128:
            return value, position


def read_block_handle(contents, position):
    offset, position = read_varint(contents, position)
    size, position = read_varint(contents, position)
    return (offset, size), position


def find_meta_blocks(contents):
    """Returns {name: (offset, size)}, including "metaindex" and the top-level "index"."""
    metaindex, position = read_block_handle(contents, len(contents) - FOOTER_SIZE + 1)
    blocks = {"metaindex": metaindex, "index": read_block_handle(contents, position)[0]}
    block = contents[metaindex[0]:sum(metaindex)]
    end = len(block) - 4 - 4 * int.from_bytes(block[-4:], "little")
    position, key = 0, b""
    while position < end:
        shared_size, position = read_varint(block, position)
        unshared_size, position = read_varint(block, position)
        value_size, position = read_varint(block, position)
        key = key[:shared_size] + block[position:position + unshared_size]
        blocks[key.decode()] = read_block_handle(block, position + unshared_size)[0]
        position += unshared_size + value_size
    return blocks


def find_filter_partition_byte(contents):
    """Returns an offset in one of the last bloom filter partitions, which precede their index."""
    offset = next(
        handle[0]
        for name, handle in find_meta_blocks(contents).items()
        if name.startswith("partitionedfilter.")
    )
    return offset - BLOCK_TRAILER_SIZE - 5000


def flip_bits(path, offset, mask):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ mask]))

/* The keyed checksums that a writer hides in each chunk's salt. docs/format.md specifies them. */

#include <stdint.h>

enum { SEED = 17, OPENER = 16, CHECKSUM = 8, HEAD = 256 };

static uint64_t big_endian(const u8 *bytes, int length) {
    uint64_t number = 0;
    for (int i = 0; i < length; i++) number = number << 8 | bytes[i];
    return number;
}

static uint64_t multiplier_of(const u8 *key) {
    u8 bytes[8];
    hash(bytes, sizeof bytes, 'M', key, HASH, key, 0);
    return (big_endian(bytes, 8) & ~7ULL) | 5; /* Such a number has the longest period modulo 2^64. */
}

/* Takes in units of `width` bytes by sum = (sum + unit) * m, four at a time so that the products overlap. */
static inline uint64_t polynomial(uint64_t m, const u8 *data, int length, int width) {
    uint64_t m2 = m * m, m3 = m2 * m, m4 = m2 * m2, sum = 0;
    for (const u8 *at = data; at < data + length; at += 4 * width)
        sum = (sum + big_endian(at, width)) * m4 + big_endian(at + width, width) * m3 +
              big_endian(at + 2 * width, width) * m2 + big_endian(at + 3 * width, width) * m;
    return sum;
}

/* 16 zero bits, 16 bits that depend on the whole chunk, and 32 that depend on its head. */
static uint64_t checksum(uint64_t m, const u8 *chunk, int length) {
    return polynomial(m, chunk, length, 4) >> 48 << 32 | polynomial(m, chunk, HEAD, 1) >> 32;
}

/* It covers the opener, if there is one, or a later read cap could test guesses at a chunk that has been closed. */
static uint64_t mask_of(const u8 *key, const u8 *salt, const u8 *opener) {
    u8 bytes[CHECKSUM], seed[SEED + OPENER];
    memcpy(seed, salt, SEED);
    if (opener) memcpy(seed + SEED, opener, OPENER);
    hash(bytes, CHECKSUM, 'S', key, HASH, seed, opener ? sizeof seed : SEED);
    return big_endian(bytes, CHECKSUM);
}

// ISA-L's two encoding functions with 16-byte vectors, for the Windows and macOS builds. Its own
// assembly for ARM uses a register that macOS reserves, and that for x86 needs another assembler.

#include <stdint.h>
#include <string.h>

#include "erasure_code.h"

typedef uint8_t Vector __attribute__((vector_size(16)));

#ifdef __aarch64__
#include <arm_neon.h>
static Vector look_up(Vector table, Vector indexes) { return vqtbl1q_u8(table, indexes); }
#else
// Every x86-64 processor since 2011 has SSSE3.
#include <tmmintrin.h>
static Vector look_up(Vector table, Vector indexes) { return _mm_shuffle_epi8(table, indexes); }
#endif

// For one coefficient, ec_init_tables makes the products with all low and all high nibbles.
enum { kTableSize = 32 };

static Vector load_vector(const unsigned char* bytes) {
  Vector vector;
  memcpy(&vector, bytes, sizeof vector);
  return vector;
}

static void add_product(int size, const unsigned char* table, const unsigned char* input,
                        unsigned char* output) {
  const Vector low = load_vector(table);
  const Vector high = load_vector(table + sizeof(Vector));
  int offset = 0;
#pragma unroll 4
  for (; offset + (int)sizeof(Vector) <= size; offset += sizeof(Vector)) {
    const Vector bytes = load_vector(input + offset);
    const Vector sum =
        load_vector(output + offset) ^ look_up(low, bytes & 15) ^ look_up(high, bytes >> 4);
    memcpy(output + offset, &sum, sizeof sum);
  }
  for (; offset < size; ++offset)
    output[offset] ^= low[input[offset] & 15] ^ high[input[offset] >> 4];
}

void ec_encode_data_update(int size, int input_count, int row_count, int input_index,
                           unsigned char* tables, unsigned char* input, unsigned char** rows) {
  for (int row = 0; row < row_count; ++row)
    add_product(size, tables + (row * input_count + input_index) * kTableSize, input, rows[row]);
}

void ec_encode_data(int size, int input_count, int row_count, unsigned char* tables,
                    unsigned char** inputs, unsigned char** rows) {
  for (int row = 0; row < row_count; ++row) memset(rows[row], 0, size);
  for (int index = 0; index < input_count; ++index)
    ec_encode_data_update(size, input_count, row_count, index, tables, inputs[index], rows);
}

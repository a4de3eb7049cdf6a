/* Standard Fortran cannot ask for the size or layout of an argument of any type; C can.
 *
 * Sections with gaps are packed here, on the heap. A `contiguous` argument would leave that to the
 * caller's compiler, which under -Ofast packs on the stack, and overflows it. */
#define _DEFAULT_SOURCE /* NOLINT(bugprone-reserved-identifier): for madvise. */
#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "holdfast/ensemble.h"

typedef struct {
  void* data;
  size_t size;
} holdfast_fortran_span;

typedef struct {
  int kind;
  size_t bytes;
} holdfast_fortran_type;

/* Every call refuses this. */
static const holdfast_fortran_span kRefused = {NULL, 1};

/* Small pages of new memory would fault at a fraction of the speed at which values arrive. */
static void prefer_huge_pages(char* memory, size_t bytes) {
  const size_t huge_page = (size_t)2 << 20;
  const size_t skipped = -(uintptr_t)memory % huge_page;
  if (bytes < 2 * huge_page) return;
  madvise(memory + skipped, (bytes - skipped) / huge_page * huge_page, MADV_HUGEPAGE);
}

void holdfast_fortran_fill_new(char* to, const char* from, size_t bytes) {
  prefer_huge_pages(to, bytes);
  memcpy(to, from, bytes);
}

/* The leading axes along which an array has no gaps, and the bytes that they span. */
typedef struct {
  int axes;
  size_t bytes;
} dense_run;

static dense_run first_run(const CFI_cdesc_t* object) {
  dense_run run = {0, object->elem_len};
  for (; run.axes < object->rank; ++run.axes) {
    const CFI_dim_t* dimension = &object->dim[run.axes];
    if (dimension->extent > 1 && (size_t)dimension->sm != run.bytes) break;
    run.bytes *= (size_t)dimension->extent;
  }
  return run;
}

/* A size that the compiler knows turns a copy into one move. */
static void copy(char* to, const char* from, size_t bytes) {
  if (bytes == 8) {
    memcpy(to, from, 8);
  } else if (bytes == 4) {
    memcpy(to, from, 4);
  } else {
    memcpy(to, from, bytes);
  }
}

/* Moves the first `bytes` of an array with gaps into `packed`, or back out of it. */
static void move(const CFI_cdesc_t* object, char* packed, size_t bytes, int back) {
  const dense_run run = first_run(object);
  CFI_index_t index[CFI_MAX_RANK] = {0};
  char* place = object->base_addr;
  while (bytes > 0) {
    const size_t piece = bytes < run.bytes ? bytes : run.bytes;
    copy(back ? place : packed, back ? packed : place, piece);
    packed += piece;
    bytes -= piece;
    for (int axis = run.axes; axis < object->rank; ++axis) {
      const CFI_dim_t* dimension = &object->dim[axis];
      if (++index[axis] < dimension->extent) {
        place += dimension->sm;
        break;
      }
      place -= dimension->sm * (dimension->extent - 1);
      index[axis] = 0;
    }
  }
}

/* gfortran gives an empty array such as z(5:2) a negative extent. */
static size_t extent_of(const CFI_cdesc_t* object, int axis) {
  return object->dim[axis].extent > 0 ? (size_t)object->dim[axis].extent : 0;
}

/* Fortran calls this without bind(c), so it gets the compiler's own descriptor. */
const void* holdfast_fortran_own_descriptor_(const void* descriptor) { return descriptor; }

/* gfortran derives the strides of `object` from a spacing of the elements, which it leaves unset in
 * an array that `a = cshift(...)` has allocated. This derives them from the element's size instead.
 * That is wrong for a pointer to components, whose spacing is larger, and nothing tells that from
 * an unset spacing. So it returns 0 if the spacing may be real. */
static int settle_strides(CFI_cdesc_t* object, const void* descriptor) {
#ifdef CFI_type_kind_shift /* gfortran, since version 8. */
  const struct {
    void* data;
    size_t offset, element_bytes;
    int version, kinds;
    size_t span;
    struct {
      ptrdiff_t stride, lower, upper;
    } axes[CFI_MAX_RANK];
  }* own = descriptor;
  if (object->rank == 0) return 1;
  for (int axis = 0; axis < object->rank; ++axis) {
    object->dim[axis].sm = own->axes[axis].stride * (ptrdiff_t)object->elem_len;
  }
  return own->span <= object->elem_len || own->span > UINT32_MAX;
#else
  (void)object;
  (void)descriptor;
  return 1;
#endif
}

bool holdfast_fortran_has_strings(const CFI_cdesc_t* object) {
#ifdef CFI_type_kind_shift
  return (object->type & CFI_type_mask) == CFI_type_Character;
#else
  return object->type == CFI_type_char;
#endif
}

/* Logicals count too. */
bool holdfast_fortran_has_numbers(const CFI_cdesc_t* object) {
#ifdef CFI_type_kind_shift
  const int type = object->type & CFI_type_mask;
  return type == CFI_type_Integer || type == CFI_type_Logical || type == CFI_type_Real ||
         type == CFI_type_Complex;
#else
  const CFI_type_t type = object->type;
  return type != CFI_type_char && type != CFI_type_struct && type != CFI_type_cptr &&
         type != CFI_type_other;
#endif
}

/* The elements of a scalar or an array, side by side: its own memory, or else new memory, which
 * holds them if `fill` is set. Drop or unpack the result. */
holdfast_fortran_span holdfast_fortran_pack(CFI_cdesc_t* object, int fill, int may_be_assumed_size,
                                            const void* own,
                                            const holdfast_fortran_type* declared) {
  /* gfortran describes y(0:*) just as it does an empty expression, unless that has no address. */
  if (may_be_assumed_size && object->base_addr != NULL) return kRefused;
  holdfast_fortran_span span = {object->base_addr, object->elem_len};
  for (int axis = 0; axis < object->rank; ++axis) span.size *= extent_of(object, axis);
  /* For transpose(cells%depth) gfortran passes transpose(cells), and likewise for z%re. */
  if (declared != NULL && declared->bytes != object->elem_len) return kRefused;
  if (span.size > 0 && !settle_strides(object, own)) return kRefused;
  if (span.size == 0 || first_run(object).axes == object->rank) return span;
  span.data = malloc(span.size);
  if (span.data == NULL) return kRefused;
  prefer_huge_pages(span.data, span.size);
  if (fill) move(object, span.data, span.size, 0);
  return span;
}

void holdfast_fortran_drop(const CFI_cdesc_t* object, const holdfast_fortran_span* span) {
  if (span->data != object->base_addr) free(span->data);
}

/* Drops the memory, after copying its first `changed` bytes back. */
void holdfast_fortran_unpack(CFI_cdesc_t* object, const holdfast_fortran_span* span, size_t changed,
                             const void* own) {
  if (span->data == NULL || span->data == object->base_addr) return;
  settle_strides(object, own);
  move(object, span->data, changed, 1);
  free(span->data);
}

static char letter_of(CFI_type_t type) {
  static const struct {
    CFI_type_t type;
    char letter;
  } kTypes[] = {
      {CFI_type_int8_t, 'i'},
      {CFI_type_int16_t, 'i'},
      {CFI_type_int32_t, 'i'},
      {CFI_type_int64_t, 'i'},
      {CFI_type_float, 'f'},
      {CFI_type_double, 'f'},
      {CFI_type_long_double, 'f'},
      {CFI_type_Bool, 'b'},
      {CFI_type_float_Complex, 'c'},
      {CFI_type_double_Complex, 'c'},
      {CFI_type_long_double_Complex, 'c'},
#ifdef CFI_type_float128
      /* Promoted double precision. NumPy has no such number, so it sees raw bytes. */
      {CFI_type_float128, 'V'},
      {CFI_type_float128_Complex, 'V'},
#endif
  };
  for (size_t index = 0; index < sizeof kTypes / sizeof kTypes[0]; ++index) {
    if (kTypes[index].type == type) return kTypes[index].letter;
  }
  return '?';
}

/* Describes an array of numbers, whose elements are packed in `span`. */
void holdfast_fortran_array(const CFI_cdesc_t* object, int kind, const holdfast_fortran_span* span,
                            holdfast_array* array) {
  /* A refused or empty array has no address, which would ask a get to allocate. */
  static char none;
  *array = (holdfast_array){.data = span->data != NULL && span->size > 0 ? span->data : &none,
                            .order = HOLDFAST_FORTRAN_ORDER};
  array->dimensions = span->data == NULL && span->size > 0 ? -1 : object->rank;
  const int length = snprintf(array->type, sizeof array->type, "%c%u", letter_of(object->type),
                              (unsigned)object->elem_len);
  /* real(10) and real(16) have one size, and so do their complex numbers. */
  if (array->type[0] == 'V') {
    snprintf(array->type + length, sizeof array->type - (size_t)length, "[real%hhu]",
             (unsigned char)kind);
  }
  for (int axis = 0; axis < object->rank; ++axis)
    array->shape[axis] = (int64_t)extent_of(object, axis);
}

/* An element of a list of integers of any kind. For any other array, 0. */
int64_t holdfast_fortran_index(const holdfast_array* list, size_t place) {
  if (list->dimensions != 1) return 0;
  if (strcmp(list->type, "i1") == 0) return ((const int8_t*)list->data)[place];
  if (strcmp(list->type, "i2") == 0) return ((const int16_t*)list->data)[place];
  if (strcmp(list->type, "i4") == 0) return ((const int32_t*)list->data)[place];
  if (strcmp(list->type, "i8") == 0) return ((const int64_t*)list->data)[place];
  return 0;
}

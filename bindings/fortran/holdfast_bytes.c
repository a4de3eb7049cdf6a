/* Standard Fortran cannot ask for the size of an argument of any type; C can. */
#include <ISO_Fortran_binding.h>
#include <stddef.h>
#include <stdio.h>

#include "holdfast/ensemble.h"

typedef struct {
  void* data;
  size_t size;
} holdfast_fortran_span;

/* The memory of a scalar or an array. If it has gaps or no known size, a null pointer to one byte,
 * which every call refuses. */
holdfast_fortran_span holdfast_fortran_bytes(const CFI_cdesc_t* object) {
  holdfast_fortran_span span = {object->base_addr, object->elem_len};
  for (int axis = 0; axis < object->rank; ++axis) {
    const CFI_dim_t* dimension = &object->dim[axis];
    const int gaps = span.size > 0 && dimension->extent > 1 && (size_t)dimension->sm != span.size;
    if (gaps || dimension->extent < 0) return (holdfast_fortran_span){NULL, 1};
    span.size *= (size_t)dimension->extent;
  }
  return span;
}

static char letter_of(CFI_type_t type) {
  static const struct {
    CFI_type_t type;
    char letter;
  } kTypes[] = {{CFI_type_int8_t, 'i'},        {CFI_type_int16_t, 'i'},
                {CFI_type_int32_t, 'i'},       {CFI_type_int64_t, 'i'},
                {CFI_type_float, 'f'},         {CFI_type_double, 'f'},
                {CFI_type_long_double, 'f'},   {CFI_type_Bool, 'b'},
                {CFI_type_float_Complex, 'c'}, {CFI_type_double_Complex, 'c'}};
  for (size_t index = 0; index < sizeof kTypes / sizeof kTypes[0]; ++index) {
    if (kTypes[index].type == type) return kTypes[index].letter;
  }
  return '?';
}

/* Describes an array of numbers. One that has gaps or no known size is refused by every call. */
void holdfast_fortran_array(const CFI_cdesc_t* object, holdfast_array* array) {
  const holdfast_fortran_span span = holdfast_fortran_bytes(object);
  *array = (holdfast_array){.data = span.data, .order = HOLDFAST_FORTRAN_ORDER};
  array->dimensions = span.data == NULL && span.size > 0 ? -1 : object->rank;
  snprintf(array->type, sizeof array->type, "%c%u", letter_of(object->type),
           (unsigned)object->elem_len);
  for (int axis = 0; axis < object->rank; ++axis) array->shape[axis] = object->dim[axis].extent;
}

/* Standard Fortran cannot ask for the size of an argument of any type; C can. */
#include <ISO_Fortran_binding.h>
#include <stddef.h>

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

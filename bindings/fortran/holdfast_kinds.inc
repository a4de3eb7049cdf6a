! Includes the SECTION of holdfast_typed.inc once for each intrinsic type and kind.
#define ELEMENT integer(c_int8_t)
#define TYPED(name) name/**/_i1
#include "holdfast_typed.inc"
#define ELEMENT integer(c_int16_t)
#define TYPED(name) name/**/_i2
#include "holdfast_typed.inc"
#define ELEMENT integer(c_int32_t)
#define TYPED(name) name/**/_i4
#include "holdfast_typed.inc"
#define ELEMENT integer(c_int64_t)
#define TYPED(name) name/**/_i8
#include "holdfast_typed.inc"
#define ELEMENT real(c_float)
#define TYPED(name) name/**/_r4
#include "holdfast_typed.inc"
#define ELEMENT real(c_double)
#define TYPED(name) name/**/_r8
#include "holdfast_typed.inc"
#define ELEMENT complex(c_float)
#define TYPED(name) name/**/_c4
#include "holdfast_typed.inc"
#define ELEMENT complex(c_double)
#define TYPED(name) name/**/_c8
#include "holdfast_typed.inc"
#define ELEMENT logical(c_bool)
#define TYPED(name) name/**/_l1
#include "holdfast_typed.inc"
#define ELEMENT logical(2)
#define TYPED(name) name/**/_l2
#include "holdfast_typed.inc"
#define ELEMENT logical(4)
#define TYPED(name) name/**/_l4
#include "holdfast_typed.inc"
#define ELEMENT logical(8)
#define TYPED(name) name/**/_l8
#include "holdfast_typed.inc"
#define ELEMENT character(*)
#define TYPED(name) name/**/_s1
#include "holdfast_typed.inc"
#ifdef __GFORTRAN__
#define ELEMENT character(*, 4)
#define TYPED(name) name/**/_s4
#include "holdfast_typed.inc"
#endif
#ifdef __GFC_INT_16__
#define ELEMENT integer(16)
#define TYPED(name) name/**/_i16
#include "holdfast_typed.inc"
#define ELEMENT logical(16)
#define TYPED(name) name/**/_l16
#include "holdfast_typed.inc"
#endif
#ifdef __GFC_REAL_10__
#define ELEMENT real(10)
#define TYPED(name) name/**/_r10
#include "holdfast_typed.inc"
#define ELEMENT complex(10)
#define TYPED(name) name/**/_c10
#include "holdfast_typed.inc"
#endif
#if defined(__GFC_REAL_16__) || defined(__INTEL_COMPILER)
#define ELEMENT real(16)
#define TYPED(name) name/**/_r16
#include "holdfast_typed.inc"
#define ELEMENT complex(16)
#define TYPED(name) name/**/_c16
#include "holdfast_typed.inc"
#endif
#undef SECTION

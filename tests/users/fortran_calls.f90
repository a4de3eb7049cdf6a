! Every call of the Fortran module, made by rank 0 of a job. Its argument is a new snapshot's path.
program fortran_calls
  use, intrinsic :: iso_fortran_env, only: int8, int16, int64, real64
  use, intrinsic :: iso_c_binding, only: c_f_pointer, c_loc
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_result) :: r

  r = store%open(holdfast_options(copies=99))
  call expect(r%status == HOLDFAST_INVALID_ARGUMENT .and. index(r%message, "copies") > 0, "option")
  call holdfast_check(holdfast_open(store, holdfast_options(memory="512MiB", log="off")))
  if (store%rank == 0) then
    call strings()
    call arrays()
    call sections()
    call odd_sizes()
    call components()
    call derived_types()
    call arrays_of_strings()
    call versions()
    call batches()
    call whole_store()
    print '(a)', "all calls passed"
  end if
  call holdfast_check(store%close())
  r = store%get("text")
  call expect(r%status == HOLDFAST_CLOSED, "closed")

contains

  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (.not. truth) error stop "failed: "//what
  end subroutine

  subroutine odd_sizes()
    character(3, kind=4) :: wide = 4_"abc", back, several(2)
    real, allocatable :: none(:, :)
    real :: some(4) = 1
    integer :: last
    call holdfast_check(store%put("wide", wide))
    r = store%get_into("wide", back)
    call expect(r%size == 12 .and. back == wide, "wide string")
    several = wide
    call holdfast_check(store%put("wide", holdfast_strings(several)))
    r = store%get("wide")
    call expect(r%size == 24, "wide strings")
    do last = 4, 0, -1
      allocate (none(5:last, 5:last))
      call holdfast_check(store%put("none", none))
      r = store%get_into("none", none)
      call expect(r%ok .and. r%size == 0, "empty array")
      call holdfast_check(store%put_array("none", none))
      call holdfast_check(store%get_array("none", none))
      deallocate (none)
    end do
    call holdfast_check(store%put("none", pack(some, some > 2)))
    call of_unknown_size(some, some)
    call holdfast_check(store%erase("wide"))
    r = store%erase_array("none")
    call expect(r%ok .and. r%version > 0, "the version of an erase")
  end subroutine

  subroutine expect_refusal(outcome, words, what)
    type(holdfast_result), intent(in) :: outcome
    character(*), intent(in) :: words, what
    call expect(outcome%status == HOLDFAST_INVALID_ARGUMENT, what)
    call expect(index(outcome%message, words) > 0, what//": "//outcome%message)
  end subroutine

  subroutine components()
    type :: cell
      real(real64) :: height = 1, depth = 2
    end type
    type(cell) :: grid(3, 3), cube(2, 2, 2)
    type(cell), allocatable :: part(:, :)
    complex(real64) :: waves(3, 3) = (1, 2)
    integer :: rows, columns
    do rows = 1, 3
      do columns = 1, 3
        call holdfast_check(store%put("cells", grid(:rows, :columns)%depth))
        call holdfast_check(store%put("cells", waves(rows:1:-2, columns:1:-1)))
        call holdfast_check(store%put("cells", waves(rows::columns + 3, :)))
        call holdfast_check(store%get_into("cells", waves(rows::columns + 9, :)))
        call holdfast_check(store%put("cells", transpose(waves(:rows, :columns))))
        allocate (part(rows, columns))
        call holdfast_check(store%put("cells", transfer(part, [0_int8])))
        r = store%put("cells", transpose(part%depth))
        call expect(logical(.not. r%ok), "a transposed component")
        deallocate (part)
      end do
    end do
    call holdfast_check(store%put("cells", cube%depth))
    call holdfast_check(store%get_into("cells", cube%height))
    call expect(logical(all(cube%height == 2)), "components in three dimensions")
    call holdfast_check(store%erase("cells"))
  end subroutine

  ! Puts of one or two dimensions, and batches, do not compile.
  subroutine derived_types()
    type :: cell
      real(real64) :: height = 1
    end type
    type, extends(cell) :: wet_cell
      real(real64), pointer :: depth => null()
    end type
    type(wet_cell) :: one, row(2), grid(2, 2), cube(2, 2, 2)
    class(cell), allocatable :: wet(:), wet_cube(:, :, :)
    class(*), allocatable :: anything(:), thing
    character(*), parameter :: why = "derived type"
    allocate (wet(4), wet_cube(1, 2, 2), source=one)
    allocate (anything(4), source=1_int16)
    allocate (thing, source=one)
    call holdfast_check(store%put("cells", 7.0_real64))
    call expect_refusal(store%put("cells", one), why, "a scalar")
    call expect_refusal(store%put("cells", thing), why, "a polymorphic scalar")
    call expect_refusal(store%put("cells", cube), why, "three dimensions")
    call expect_refusal(store%put("cells", wet_cube), why, "extended elements")
    call expect_refusal(store%put_if("new", one, 0_int64), why, "put_if")
    call expect_refusal(store%put_if("new", cube, 0_int64), why, "put_if of an array")
    call expect_refusal(store%get_into("cells", one), why, "a get into a scalar")
    call expect_refusal(store%get_into("cells", row), why, "a get into a vector")
    call expect_refusal(store%get_into("cells", grid), why, "a get into a matrix")
    call expect_refusal(store%get_into("cells", wet), why, "a get into extended elements")
    call expect_refusal(store%get_into("cells", anything), why, "a get into any type")
    call expect_refusal(store%get_range_into("cells", 0, one), why, "a range into a scalar")
    call expect_refusal(store%get_range_into("cells", 0, cube), why, "a range into an array")
    call expect(one%height == 1 .and. all(cube%height == 1), "a refused get changes nothing")
    call holdfast_check(store%get_into("cells", one%height))
    call expect(logical(one%height == 7), "a refused put changes nothing")
    deallocate (thing)
    allocate (thing, source=3_int16)
    call holdfast_check(store%put("cells", thing))
    call holdfast_check(store%erase("cells"))
  end subroutine

  subroutine arrays_of_strings()
    character(*), parameter :: why = "holdfast_strings"
    character(2) :: names(2) = ["ab", "cd"], table(2, 2), cube(1, 1, 2) = "xx"
    character(1, kind=4) :: wide(2) = 4_"w"
    type(holdfast_string) :: keys(2), uneven(4), unset(2)
    type(holdfast_result), allocatable :: each(:)
    type(holdfast_task) :: task
    keys = holdfast_strings(["text/1 ", "text/22"])
    table = reshape(["a1", "a2", "b1", "b2"], [2, 2])
    uneven(1:2) = holdfast_strings("abc")
    uneven(3) = holdfast_strings("")
    uneven(4) = holdfast_strings("d ")
    call holdfast_check(store%put_if("text/1", holdfast_strings(table), 0_int64))
    r = store%put_if("text/1", holdfast_strings(names), 0_int64)
    call expect(r%status == HOLDFAST_CONFLICT, "put_if of strings")
    r = store%get("text/1")
    call expect(logical(r%value == "a1a2b1b2"), "a table of strings")
    each = store%put_many(keys, holdfast_strings(table))
    each = store%get_many(keys)
    call expect(logical(each(1)%value == "a1a2" .and. each(2)%value == "b1b2"), "its columns")
    each = store%put_many(keys, uneven)
    call expect(logical(all(each%ok)), "strings of several lengths")

    each = store%put_many(keys, uneven(:3))
    call expect(all(each%status == HOLDFAST_INVALID_ARGUMENT), "three strings for two keys")
    each = store%put_many(keys, unset)
    call expect(all(each%status == HOLDFAST_INVALID_ARGUMENT), "values that were never set")
    each = store%get_many(unset)
    call expect(all(each%status == HOLDFAST_INVALID_ARGUMENT), "keys that were never set")
    each = store%put_many(keys(:0), uneven(:0))
    call expect(size(each) == 0, "no keys")
    call expect_refusal(store%put("text/1", names), why, "bare strings")
    call expect_refusal(store%put("text/1", wide), why, "bare wide strings")
    call expect_refusal(store%put("text/1", table), why, "a bare table")
    call expect_refusal(store%put("text/1", cube), why, "bare strings in three dimensions")
    call expect_refusal(store%put_if("new", names, 0_int64), why, "put_if of bare strings")
    call expect_refusal(store%get_into("text/1", table), why, "a get into strings")
    call expect_refusal(store%get_range_into("text/1", 0, names), why, "a range into strings")
    call expect_refusal(store%start_put_many(keys, names, task), why, "a start with bare strings")
    each = store%put_many(keys, names)
    call expect_refusal(each(2), why, "a batch of bare strings")
    each = store%get_many(keys, table)
    call expect_refusal(each(2), why, "a batch into strings")
    r = store%put_array("text/1", names)
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT, "put_array of strings")

    each = store%get_many(keys)
    call expect(each(1)%value == "abcabc" .and. each(2)%value == "d" .and. each(2)%size == 2, &
                "each key has its own strings, and no refused call changed them")
    call erase_all("text/")
  end subroutine

  subroutine of_unknown_size(values, from_zero)
    real, intent(in) :: values(-2:*), from_zero(0:1, 0:*)
    r = holdfast_put_array(store, "none", from_zero)
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT, "assumed size from 0")
    r = holdfast_put_array(store, "none", values)
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT, "assumed size")
  end subroutine

  subroutine strings()
    character(20) :: padded = "text"
    character(3) :: names(2) = ["abc", "def"]
    call holdfast_check(holdfast_put(store, padded, "hello "))
    r = store%get("text")
    call expect(r%value == "hello" .and. len(r%value) == 6 .and. r%version > 0, "string")
    r = store%get("text")
    call holdfast_check(store%put("names", r%value//"you"))
    call holdfast_check(store%get_into("names", padded))
    call expect(padded == "hello you", "string expression, and get into a string")
    call holdfast_check(store%put("names", trim(padded)))
    r = store%get("names")
    call expect(r%size == 9, "trimmed string")
    call holdfast_check(store%put("names", holdfast_strings([r%value(1:2), padded(3:4)])))
    r = store%get("names")
    call expect(r%value == "hell", "array constructor")
    call holdfast_check(store%put("names", holdfast_strings(names(:) (2:3))))
    r = store%get("names")
    call expect(r%value == "bcef", "substrings")
    call holdfast_check(store%put("names", holdfast_strings(names)))
    r = store%get("names")
    call expect(r%value == "abcdef", "array of strings")
    call holdfast_check(store%put("empty", ""))
    r = store%get("empty")
    call expect(r%ok .and. len(r%value) == 0, "empty value")
    r = store%get("absent")
    call expect(r%status == HOLDFAST_NOT_FOUND .and. .not. r%ok, "absent")
    r = store%get("   ")
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT .and. index(r%message, "1024") > 0, "no key")
  end subroutine

  subroutine arrays()
    type :: particle
      real(real64) :: x
      integer(int64) :: id
    end type
    real(real64) :: grid(4, 5), copy(4, 5), row(5)
    real(real64), allocatable :: large(:, :, :), back(:, :, :)
    type(particle), target :: particles(2)
    integer(int8), pointer :: bytes(:)
    integer(int16) :: small
    integer :: i
    grid = reshape([(i, i=1, 20)], shape(grid))
    call holdfast_check(store%put("grid", grid))
    r = store%get_into("grid", copy)
    call expect(r%size == 160 .and. all(copy == grid), "matrix")
    call holdfast_check(store%put("row", grid(2, :)))
    call holdfast_check(store%get_into("row", row))
    call expect(all(row == grid(2, :)), "put of a section with gaps")
    copy = 0
    call holdfast_check(store%get_into("row", copy(3, :)))
    call expect(all(copy(3, :) == row) .and. count(copy /= 0) == 5, "get into a section with gaps")
    call holdfast_check(store%put("row", 2*row(5:1:-1)))
    call holdfast_check(store%get_into("row", copy(1, :)))
    call expect(all(copy(1, :) == 2*row(5:1:-1)), "expression")
    r = store%get_into("grid", row)
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT .and. r%size == 160, "buffer too small")
    call holdfast_check(store%put("small", 7_int16))
    r = store%get_into("small", small)
    call expect(small == 7 .and. r%size == 2, "scalar")
    call holdfast_check(store%put("particles", &
                                  transfer([particle(1, 2), particle(3, 4)], [0_int8])))
    call c_f_pointer(c_loc(particles), bytes, [size(particles)*storage_size(particles)/8])
    r = store%get_into("particles", bytes)
    call expect(r%size == 32 .and. particles(2)%id == 4, "derived type")
    call holdfast_check(store%put("particles", transfer(particle(5, 6), [0_int8])))
    r = store%get("particles")
    particles(1) = transfer(r%value, particles(1))
    call expect(r%size == 16 .and. particles(1)%id == 6, "scalar of a derived type")
    call holdfast_check(store%put("particles", particles%id))
    r = store%get("particles")
    call expect(r%size == 16 .and. all(transfer(r%value, [0_int64]) == [6, 4]), "component")
    allocate (large(100, 100, 100), back(100, 100, 100))
    call random_number(large)
    call holdfast_check(store%put("large", large))
    call holdfast_check(store%get_into("large", back))
    call expect(all(back == large), "8 MB")
  end subroutine

  ! Each is larger than the usual stack.
  subroutine sections()
    real, allocatable :: field(:, :, :), back(:, :, :)
    type(holdfast_result), allocatable :: each(:)
    type(holdfast_checkpoints) :: saved
    integer, parameter :: n = 140
    allocate (field(0:n + 1, 0:n + 1, 0:n + 1), back(0:n + 1, 0:n + 1, 0:n + 1))
    call random_number(field)
    back = -1
    call holdfast_check(store%put("inner/plain", field(1:n, 1:n, 1:n)))
    call holdfast_check(store%get_into("inner/plain", back(1:n, 1:n, 1:n)))
    call expect_interior(field, back, "put and get_into")
    call holdfast_check(store%put_array("inner/array", field(n:1:-1, 1:n, 1:n)))
    call holdfast_check(store%get_array("inner/array", back(n:1:-1, 1:n, 1:n), start=[1, 1, 1]))
    call expect_interior(field, back, "put_array and get_array")
    call holdfast_check(store%checkpoints("inner/saved", 1, saved, keep=1))
    call holdfast_check(saved%put(3, 0, field(1:n, 1:n, 1:n)))
    call holdfast_check(saved%get(3, 0, back(1:n, 1:n, 1:n)))
    call expect_interior(field, back, "checkpoints")
    r = saved%put("3", 0, field(1, 1, :))
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT, "a step that is no number")
    call saved%free()
    each = store%put_many(holdfast_strings(["inner/1", "inner/2"]), field(1:n, 1:n, 1:n))
    each = store%get_many(holdfast_strings(["inner/1", "inner/2"]), back(1:n, 1:n, 1:n))
    call expect_interior(field, back, "put_many and get_many")
    call holdfast_check(store%put("inner/plain", field(1:3, 1, 1)))
    call holdfast_check(store%get_into("inner/plain", back(1:2, 1:n, 1)))
    call expect(count(back >= 0) == 3 .and. back(1, 2, 1) == field(3, 1, 1), "a shorter value")
    call erase_all("inner/")
  end subroutine

  subroutine expect_interior(field, back, what)
    real, intent(in) :: field(:, :, :)
    real, intent(inout) :: back(:, :, :)
    character(*), intent(in) :: what
    integer :: n
    n = size(field, 1) - 1
    call expect(count(back(2:n, 2:n, 2:n) /= field(2:n, 2:n, 2:n)) == 0, what)
    call expect(count(back >= 0) == (n - 1)**3, what//": the halo")
    back = -1
  end subroutine

  subroutine erase_all(prefix)
    character(*), intent(in) :: prefix
    type(holdfast_task) :: task
    call holdfast_check(store%erase_prefix(prefix, task))
    call holdfast_check(task%wait(60))
    call task%free()
  end subroutine

  subroutine versions()
    integer(int64) :: first
    r = store%put_if("claim", "mine", 0_int64)
    first = r%version
    r = store%put_if("claim", "yours", 0_int64)
    call expect(r%status == HOLDFAST_CONFLICT .and. r%version == first, "conflict")
    r = store%wait("claim", newer_than=first, timeout=0.05)
    call expect(r%status == HOLDFAST_TIMEOUT, "timeout")
    r = store%wait("claim", newer_than=first, timeout=0.05d0)
    call expect(r%status == HOLDFAST_TIMEOUT, "timeout in double precision")
    r = store%wait("claim", newer_than=first, timeout=real(0.05, selected_real_kind(16)))
    call expect(r%status == HOLDFAST_TIMEOUT, "timeout in extended precision")
    r = store%wait("claim", timeout="soon")
    call expect(r%status == HOLDFAST_INVALID_ARGUMENT, "a timeout that is no number")
    r = store%wait("claim")
    call expect(r%value == "mine", "wait")
    r = store%erase_if("claim", first + 1)
    call expect(r%status == HOLDFAST_CONFLICT, "erase_if of another version")
    call holdfast_check(store%erase_if("claim", first))
    r = store%erase("claim")
    call expect(r%status == HOLDFAST_NOT_FOUND, "erase")
    r = store%add("count", 5_int64)
    r = store%add("count", -7_int64)
    call expect(r%number == -2, "add")
    r = store%settle(123456789_int64)
    call expect(r%status /= HOLDFAST_OK, "settle of no write")
  end subroutine

  subroutine batches()
    character(8) :: keys(3) = ["many/1  ", "many/22 ", "many/333"]
    integer :: values(2, 3) = reshape([1, 2, 3, 4, 5, 6], [2, 3]), back(2, 3)
    type(holdfast_result), allocatable :: each(:)
    type(holdfast_task) :: task
    each = store%put_many(holdfast_strings(keys), values)
    call expect(size(each) == 3 .and. all(each%ok), "put_many")
    each = store%get_many(holdfast_strings(keys), into=back)
    call expect(all(each%ok) .and. all(back == values), "get_many into")
    each = store%put_many(holdfast_strings(keys), [1, 2, 3, 4])
    call expect(all(each%status == HOLDFAST_INVALID_ARGUMENT), "uneven parts")
    call holdfast_check(store%start_put_many(holdfast_strings(keys), &
                                             holdfast_strings(["a", "b", "c"]), task))
    call holdfast_check(task%results(each))
    call expect(logical(task%done() .and. all(each%ok)), "start_put_many")
    call task%free()
    call holdfast_check(store%start_get_many(holdfast_strings(keys), task))
    call holdfast_check(task%results(each))
    call task%free()
    call expect(each(3)%value == "c", "start_get_many")
    each = store%get_many(holdfast_strings(keys))
    call expect(each(2)%value == "b", "get_many")
  end subroutine

  subroutine whole_store()
    type(holdfast_cursor) :: cursor
    type(holdfast_task) :: task
    character(:), allocatable :: key
    character(4096) :: path
    integer, allocatable :: down(:)
    integer :: length
    call holdfast_check(store%scan("many/", cursor))
    length = 0
    do
      r = cursor%next(key)
      if (.not. r%ok) exit
      length = length + len(key)
    end do
    call cursor%free()
    call expect(r%status == HOLDFAST_NOT_FOUND .and. length == 6 + 7 + 8, "scan")
    call holdfast_check(store%scan_level("many", cursor))
    r = cursor%next(key)
    call expect(r%ok .and. key == "many/", "scan_level")
    r = cursor%next(key)
    call cursor%free()
    call expect(r%status == HOLDFAST_NOT_FOUND, "the end of scan_level")
    call holdfast_check(store%erase_prefix("many/", task))
    r = task%wait()
    call task%free()
    call expect(r%number == 3, "erase_prefix")
    call get_command_argument(1, path)
    call holdfast_check(store%snapshot(path, task))
    r = task%wait(60.0)
    call task%free()
    call expect(r%ok .and. r%number == 9, "snapshot")
    call holdfast_check(store%put("cycle/1", "x"))
    call holdfast_check(store%snapshot(trim(path)//"-cycle", task, prefix="cycle/  "))
    r = task%wait(60.0)
    call task%free()
    call expect(r%ok .and. r%number == 1, "snapshot of a prefix")
    call holdfast_check(store%down_ranks(down))
    call expect(size(down) == 0, "down_ranks")
    call holdfast_check(store%alive())
    block
      type(holdfast_member), allocatable :: members(:)
      call holdfast_check(store%members(members))
      call expect(size(members) == 0, "members")
    end block
  end subroutine

end program

! The log and a ledger's results, from Fortran. Every rank appends, and follows all the others.
program fortran_log
  use, intrinsic :: iso_fortran_env, only: int64
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_log) :: log, finished
  type(holdfast_ledger) :: ledger
  type(holdfast_claim) :: task
  type(holdfast_result) :: r
  type(holdfast_record), allocatable :: records(:)
  integer(int64) :: next, own, total
  integer :: i
  integer, allocatable :: ranks(:)
  character(:), allocatable :: word

  r = store%open(); call r%check()
  r = store%log("out", log); call r%check()
  r = log%append(transfer(int(store%rank, int64), "12345678")); call r%check()
  own = r%number
  next = 0
  total = 0
  do while (next < store%size)
    r = log%read(next, records, most=4); call r%check()
    if (size(records) > 4) error stop "too many records"
    do i = 1, size(records)
      if (records(i)%index /= next + i - 1) error stop "a gap"
      if ((records(i)%index == own) .neqv. (transfer(records(i)%value, own) == store%rank)) &
        error stop "a record is not at its position"
      total = total + transfer(records(i)%value, own)
    end do
    next = r%number
  end do
  if (total /= store%size*(store%size - 1)/2) error stop "a record is missing"
  r = log%read(next, records, timeout=0.01)
  if (r%status /= HOLDFAST_TIMEOUT .or. size(records) /= 0 .or. r%number /= next) &
    error stop "no timeout"

  ! Unlike a barrier, this also waits for a rank that is paused.
  r = store%log("finished", finished); call r%check()
  r = finished%append(""); call r%check()
  r = finished%read(store%size - 1, records); call r%check()
  call finished%free()
  r = log%trim(2); call r%check()
  r = log%read(1, records)
  if (r%status /= HOLDFAST_TRIMMED) error stop "not trimmed"
  r = log%first()
  if (r%number /= 2) error stop "wrong first"
  r = log%end()
  if (r%number /= store%size) error stop "wrong end"
  call log%free()

  r = store%ledger("tasks", 50, ledger); call r%check()
  do
    r = ledger%claim(task)
    if (r%status == HOLDFAST_NOT_FOUND) exit
    call r%check()
    r = task%finish(repeat("x", task%index)); call r%check()
  end do
  r = ledger%results(0, records); call r%check()
  if (size(records) /= 50 .or. r%number /= 50) error stop "results are missing"
  do i = 1, 50
    if (records(i)%index /= i - 1 .or. len(records(i)%value) /= i - 1) error stop "a wrong result"
  end do
  r = ledger%results(10, records, stop=12)
  if (size(records) /= 2) error stop "stop is not obeyed"
  r = ledger%results(50, records)
  if (r%status /= HOLDFAST_NOT_FOUND) error stop "results past the end"
  call ledger%free()

  ! Each task of under three letters has two children.
  r = store%growing_ledger("tree", 1, ledger); call r%check()
  r = ledger%add("xyz"); call r%check()
  r = ledger%payload(r%number); call r%check()
  if (r%value /= "xyz") error stop "a wrong payload"
  r = store%barrier("added", ranks); call r%check()
  r = ledger%seal(); call r%check()
  do
    r = ledger%claim(task)
    if (r%status == HOLDFAST_NOT_FOUND) exit
    call r%check()
    r = task%payload(); call r%check()
    word = r%value
    if (len(word) < 3) then
      r = task%finish(word, more=holdfast_strings([word//"a", word//"b"]))
    else
      r = task%finish(word)
    end if
    call r%check()
  end do
  r = ledger%results(0, records); call r%check()
  if (size(records) /= 15 + store%size) error stop "the tree is not whole"
  if (count([(records(i)%value == "aba", i=1, size(records))]) /= 1) error stop "a wrong child"
  call ledger%free()
  print "(a)", "followed"
  r = store%close(); call r%check()
end program

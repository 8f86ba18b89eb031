  ! Streams: see docs/guide/streams.md.

  !> Opens a stream for appending, and makes it and these cursors if need be. With `keep` items (8)
  !> that some cursor has yet to do, an append waits, or with `drops` the oldest goes. With
  !> `stays_open`, readers wait for another writer once this has closed. With `resume`, steps that
  !> the stream has had are skipped.
  subroutine moorings_open_writer(worker, name, writer, keep, drops, cursors, stays_open, resume, &
    timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    type(moorings_writer), intent(out) :: writer
    integer, intent(in), optional :: keep
    logical, intent(in), optional :: drops, stays_open, resume
    character(*), intent(in), optional :: cursors(:)
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(terms_with_texts), target :: own

    call make_terms(keep, drops, cursors, stays_open, resume, own)
    call report(c_open_writer(worker, trim(name) // c_null_char, own%terms, seconds(timeout), &
      writer), stat)
  end subroutine

  !> A `keep` below 1 becomes -1, for the library to refuse on every rank.
  subroutine make_terms(keep, drops, cursors, stays_open, resume, own)
    integer, intent(in), optional :: keep
    logical, intent(in), optional :: drops, stays_open, resume
    character(*), intent(in), optional :: cursors(:)
    type(terms_with_texts), intent(out), target :: own

    if (present(keep)) own%terms%keep = int(merge(keep, -1, keep > 0), c_int32_t)
    own%terms%drops = is_set(drops)
    own%terms%stays_open = is_set(stays_open)
    own%terms%resume = is_set(resume)
    if (present(cursors)) then
      call all_to_c(cursors, own%cursor_texts, own%cursor_starts)
      own%terms%cursor_count = size(cursors)
      if (size(cursors) > 0) own%terms%cursors = c_loc(own%cursor_starts)
    end if
  end subroutine

  !> Adds handles, some text, or both, and returns once that is confirmed. `number` is the item's, or
  !> -1 for a step that `resume` skips. A timeout has added nothing. After moorings_unconfirmed the
  !> append goes on, and moorings_flush_writer confirms it.
  subroutine moorings_append(writer, handles, text, step, number, timeout, stat)
    type(moorings_writer), intent(in) :: writer
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    integer, intent(in), optional :: step
    integer(c_int64_t), intent(out), optional :: number
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(moorings_message), target :: parts
    type(body_t) :: body
    integer(c_int64_t) :: given
    integer(c_int) :: status

    given = 0
    call pack_body(handles, text, parts, body, status)
    if (status == moorings_ok .and. present(step)) then
      status = c_append(writer, body, int(step, c_int64_t), seconds(timeout), given)
    else if (status == moorings_ok) then
      status = c_append(writer, body, timeout=seconds(timeout), number=given)
    end if
    if (present(number)) number = given
    call report(status, stat)
  end subroutine

  !> Returns once all that was appended is confirmed.
  subroutine moorings_flush_writer(writer, timeout, stat)
    type(moorings_writer), intent(in) :: writer
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_flush_writer(writer, seconds(timeout)), stat)
  end subroutine

  !> Flushes and closes. Readers take a writer that is never closed for dead.
  subroutine moorings_close_writer(writer, timeout, stat)
    type(moorings_writer), intent(in) :: writer
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_close_writer(writer, seconds(timeout)), stat)
  end subroutine

  !> Closes it as its worker's death would, without waiting.
  subroutine moorings_abort_writer(writer)
    type(moorings_writer), intent(in) :: writer
    call c_abort_writer(writer)
  end subroutine

  !> Opens a stream for reading, even one that has yet to be made. A cursor's readers share its items,
  !> and each may have `hold` (1) at once. With no `cursor` it gets the newest item each time.
  subroutine moorings_open_reader(worker, name, reader, cursor, hold, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name
    type(moorings_reader), intent(out) :: reader
    character(*), intent(in), optional :: cursor
    integer, intent(in), optional :: hold
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(:, c_char), allocatable, target :: cursor_text
    type(c_ptr) :: cursor_start
    integer(c_int32_t) :: most

    most = 1
    if (present(hold)) most = int(max(hold, 0), c_int32_t)
    call to_c(cursor, cursor_text, cursor_start)
    call report(c_open_reader(worker, trim(name) // c_null_char, cursor_start, most, &
      seconds(timeout), reader), stat)
  end subroutine

  !> The next item, or at the end one that is not `found`. If a writer has died instead of closing,
  !> it fails there as moorings_peer_gone, once.
  subroutine moorings_next_item(reader, item, timeout, stat)
    type(moorings_reader), intent(in) :: reader
    type(moorings_item), intent(out) :: item
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_next_item(reader, seconds(timeout), item), stat)
  end subroutine

  !> The text of an item that is on loan, and new handles, to drop.
  subroutine moorings_item_body(item, message, timeout, stat)
    type(moorings_item), intent(in) :: item
    type(moorings_message), intent(out) :: message
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(message_t) :: lent

    call report(c_item_body(item, seconds(timeout), lent), stat)
    call unpack_message(lent, message)
  end subroutine

  !> Ends a loan for good. Any handles or text become the cursor's state, in the same atomic step.
  subroutine moorings_done(item, handles, text, timeout, stat)
    type(moorings_item), intent(in) :: item
    type(moorings_handle), intent(in), optional :: handles(..)
    character(*), intent(in), optional :: text
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(moorings_message), target :: parts
    type(body_t) :: state
    integer(c_int) :: status

    if (present(handles) .or. present(text)) then
      call pack_body(handles, text, parts, state, status)
      if (status == moorings_ok) status = c_done(item, state, seconds(timeout))
    else
      status = c_done(item, timeout=seconds(timeout))
    end if
    call report(status, stat)
  end subroutine

  !> Lets any reader of its cursor have the item again.
  subroutine moorings_give_back(item, stat)
    type(moorings_item), intent(in) :: item
    integer, intent(out), optional :: stat
    call report(c_give_back(item), stat)
  end subroutine

  !> What the cursor had when this reader opened, or this has stored since, with new handles. If there
  !> is none, it fails as moorings_not_found.
  subroutine moorings_reader_state(reader, message, stat)
    type(moorings_reader), intent(in) :: reader
    type(moorings_message), intent(out) :: message
    integer, intent(out), optional :: stat
    type(message_t) :: lent

    call report(c_reader_state(reader, lent), stat)
    call unpack_message(lent, message)
  end subroutine

  !> Gives back all that it has.
  subroutine moorings_close_reader(reader, timeout, stat)
    type(moorings_reader), intent(in) :: reader
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_close_reader(reader, seconds(timeout)), stat)
  end subroutine

  !> Removes a stream's cursor, if it has that, with its state and its readers.
  subroutine moorings_remove_cursor(worker, name, cursor, timeout, stat)
    type(moorings_worker), intent(in) :: worker
    character(*), intent(in) :: name, cursor
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call report(c_remove_cursor(worker, trim(name) // c_null_char, trim(cursor) // c_null_char, &
      seconds(timeout)), stat)
  end subroutine

// The C API: the puts and gets of checkpoints' parts.
#include "client/api/boundary.h"
#include "client/api/c_arrays.h"
#include "client/api/checkpoint_handle.h"
#include "client/api/restart_file.h"
#include "client/api/translate.h"

using namespace holdfast::core;

struct holdfast_fields {
  FieldPacker packer;
  std::exception_ptr failure;  // Of an add. The part would lack that field, so it cannot be put.
};

namespace {

constexpr std::string_view kFieldOfFile = "file";
constexpr Version kVersionOfCopy = 1;

FieldPacker& packer_of(holdfast_fields* fields) {
  if (required(fields, "the set of fields").failure) std::rethrow_exception(fields->failure);
  return fields->packer;
}

holdfast_result add_to_fields(holdfast_fields* fields, absl::FunctionRef<void(FieldPacker&)> add) {
  return guarded([&] {
    FieldPacker& packer = packer_of(fields);
    try {
      add(packer);
    } catch (const std::exception&) {
      fields->failure = std::current_exception();
      throw;
    }
  });
}

void pack_copy(FieldPacker& packer, PartField field, const char* elements) {
  const uint64_t bytes = field.shape.bytes();
  packer.add(std::move(field), [&](char* room) { std::copy_n(elements, bytes, room); });
}

std::string restart_path(const char* path) {
  if (required(path, "the path") == '\0') throw std::invalid_argument("the file's path is empty");
  return path;
}

holdfast_result bytes_of_step(Version version, std::string_view bytes) {
  if (version == 0) return result_of(HOLDFAST_NOT_FOUND, kNoWholeStep);
  return translate(Shape(holdfast_call{.op = HOLDFAST_GET}),
                   Outcome{.version = version, .value = Value::copy_of(bytes)});
}

std::string names_of(std::span<const PartField> fields) {
  std::string names;
  for (const PartField& field : fields) names.append(field.name).push_back('\0');
  return names;
}

using GetField = absl::FunctionRef<Version(std::string_view name, const ArrayRead&)>;

auto getter_of(holdfast_checkpoints* checkpoints, int64_t step, int64_t part) {
  return [=](std::string_view name, const ArrayRead& read) {
    return usable(checkpoints).checkpoints.get(step, part, name, read);
  };
}

Version read_field_bytes(std::string_view name, GetField get, uint64_t most, PartBuffer& bytes) {
  const auto place = [&](const ArrayShape& shape) {
    if (shape.bytes() > most) {
      throw std::invalid_argument(fmt::format(
          "the field {:?} has {} bytes, and get_bytes reads up to {}; use get_field or get_file",
          name, shape.bytes(), most));
    }
    bytes.truncate(0);
    return bytes.extend(shape.bytes());
  };
  return get(name, {{}, {}, place});
}

holdfast_result field_as_value(std::string_view name, GetField get) {
  PartBuffer bytes;
  const Version version = read_field_bytes(name, get, kMaxValueBytes, bytes);
  return bytes_of_step(version, bytes.bytes());
}

}  // namespace

holdfast_result holdfast_fields_create(holdfast_fields** fields) {
  return create(fields, [] { return new holdfast_fields; });
}

holdfast_result holdfast_fields_add(holdfast_fields* fields, const char* name, size_t name_size,
                                    const holdfast_array* array) {
  return add_to_fields(fields, [&](FieldPacker& packer) {
    const char* elements = elements_of(array);
    pack_copy(packer, {text_of(name, name_size), shape_of(*array)}, elements);
  });
}

holdfast_result holdfast_fields_add_bytes(holdfast_fields* fields, const char* name,
                                          size_t name_size, const void* bytes, size_t size) {
  return add_to_fields(fields, [&](FieldPacker& packer) {
    pack_copy(packer, {text_of(name, name_size), {std::string(kTypeOfBytes), false, {size}}},
              required(static_cast<const char*>(bytes), size, "the field's data").data());
  });
}

holdfast_result holdfast_fields_add_file(holdfast_fields* fields, const char* name,
                                         size_t name_size, const char* path) {
  return add_to_fields(fields, [&](FieldPacker& packer) {
    pack_restart_file(packer, text_of(name, name_size), restart_path(path));
  });
}

holdfast_result holdfast_fields_get(holdfast_fields* fields, const char* name, size_t name_size,
                                    const holdfast_slice* slices, size_t slice_count,
                                    holdfast_array* array) {
  return guarded([&] {
    return read_array(slices, slice_count, array, [&](const ArrayRead& read) {
      packer_of(fields).get(text_of(name, name_size), read);
      return kVersionOfCopy;
    });
  });
}

holdfast_result holdfast_fields_view(holdfast_fields* fields, const char* name, size_t name_size,
                                     holdfast_array* array) {
  return guarded([&] {
    FieldPacker& packer = packer_of(fields);
    const auto [shape, offset] = packer.table().place_of(text_of(name, name_size));
    describe_array(shape, required(array, "the array"));
    array->data = packer.buffer().data() + offset;
  });
}

holdfast_result holdfast_fields_get_bytes(holdfast_fields* fields, const char* name,
                                          size_t name_size) {
  return guarded([&] {
    return field_as_value(text_of(name, name_size), [&](auto field, const ArrayRead& read) {
      packer_of(fields).get(field, read);
      return kVersionOfCopy;
    });
  });
}

holdfast_result holdfast_fields_names(holdfast_fields* fields) {
  return guarded(
      [&] { return bytes_of_step(kVersionOfCopy, names_of(packer_of(fields).table().fields())); });
}

void holdfast_fields_free(holdfast_fields* fields) { delete fields; }

holdfast_result holdfast_checkpoints_put(holdfast_checkpoints* checkpoints, int64_t step,
                                         int64_t part, const holdfast_array* array) {
  return guarded([&] {
    const char* elements = elements_of(array);
    usable(checkpoints).shared->await_turn({step, part});
    checkpoints->checkpoints.put(step, part, shape_of(*array), elements);
  });
}

holdfast_result holdfast_checkpoints_put_fields(holdfast_checkpoints* checkpoints, int64_t step,
                                                int64_t part, holdfast_fields* fields) {
  return guarded([&] {
    FieldPacker& packer = packer_of(fields);
    const ArrayShape shape = packer.seal();
    usable(checkpoints).shared->await_turn({step, part});
    checkpoints->checkpoints.put(step, part, shape, packer.buffer().data());
    packer = {};
  });
}

holdfast_result holdfast_checkpoints_put_file(holdfast_checkpoints* checkpoints, int64_t step,
                                              int64_t part, const char* path) {
  holdfast_fields fields;
  holdfast_fields_add_file(&fields, kFieldOfFile.data(), kFieldOfFile.size(), path);
  return holdfast_checkpoints_put_fields(checkpoints, step, part, &fields);
}

holdfast_result holdfast_checkpoints_start_put(holdfast_checkpoints* checkpoints, int64_t step,
                                               int64_t part, const holdfast_array* array) {
  return guarded([&] {
    const char* elements = elements_of(array);
    usable(checkpoints).shared->await_turn({step, part});
    PartBuffer copy;
    copy.append({elements, shape_of(*array).bytes()});
    checkpoints->shared->start_put({step, part}, shape_of(*array), copy);
  });
}

holdfast_result holdfast_checkpoints_start_put_fields(holdfast_checkpoints* checkpoints,
                                                      int64_t step, int64_t part,
                                                      holdfast_fields* fields) {
  return guarded([&] {
    FieldPacker& packer = packer_of(fields);
    ArrayShape shape = packer.seal();
    usable(checkpoints).shared->await_turn({step, part});
    checkpoints->shared->start_put({step, part}, std::move(shape), packer.buffer());
    packer = {};
  });
}

holdfast_result holdfast_checkpoints_wait(holdfast_checkpoints* checkpoints, double timeout) {
  return guarded([&] {
    OpenCheckpoints& shared = *usable(checkpoints).shared;
    const bool have_ended = checkpoints->session->block_cancellably(
        checked_timeout(timeout), [&](Duration slice) { return shared.wait_for(slice); });
    shared.tell_failure();
    return result_of(have_ended ? HOLDFAST_OK : HOLDFAST_TIMEOUT);
  });
}

holdfast_result holdfast_checkpoints_get(holdfast_checkpoints* checkpoints, int64_t step,
                                         int64_t part, const holdfast_slice* slices,
                                         size_t slice_count, holdfast_array* array) {
  return guarded([&] {
    return read_array(slices, slice_count, array, [&](const ArrayRead& read) {
      return usable(checkpoints).checkpoints.get(step, part, read);
    });
  });
}

holdfast_result holdfast_checkpoints_get_field(holdfast_checkpoints* checkpoints, int64_t step,
                                               int64_t part, const char* name, size_t name_size,
                                               const holdfast_slice* slices, size_t slice_count,
                                               holdfast_array* array) {
  return guarded([&] {
    return read_array(slices, slice_count, array, [&](const ArrayRead& read) {
      return usable(checkpoints).checkpoints.get(step, part, text_of(name, name_size), read);
    });
  });
}

holdfast_result holdfast_checkpoints_get_fields(holdfast_checkpoints* checkpoints, int64_t step,
                                                int64_t part, holdfast_fields* fields) {
  return guarded([&] {
    FieldPacker& packer = required(fields, "the set of fields").packer;
    if (usable(checkpoints).checkpoints.get_fields(step, part, packer) == 0) {
      return result_of(HOLDFAST_NOT_FOUND, kNoWholeStep);
    }
    fields->failure = nullptr;
    return result_with_size(packer.table().fields().size());
  });
}

holdfast_result holdfast_checkpoints_get_bytes(holdfast_checkpoints* checkpoints, int64_t step,
                                               int64_t part, const char* name, size_t name_size) {
  return guarded(
      [&] { return field_as_value(text_of(name, name_size), getter_of(checkpoints, step, part)); });
}

holdfast_result holdfast_checkpoints_get_file(holdfast_checkpoints* checkpoints, int64_t step,
                                              int64_t part, const char* path, const char* name,
                                              size_t name_size) {
  return guarded([&] {
    const std::string target = restart_path(path);
    const std::string field = name_size > 0 ? text_of(name, name_size) : std::string(kFieldOfFile);
    PartBuffer contents;
    if (read_field_bytes(field, getter_of(checkpoints, step, part), UINT64_MAX, contents) == 0) {
      return result_of(HOLDFAST_NOT_FOUND, kNoWholeStep);
    }
    replace_restart_file(target, contents.bytes());
    return result_with_size(contents.size());
  });
}

holdfast_result holdfast_checkpoints_field_names(holdfast_checkpoints* checkpoints, int64_t step,
                                                 int64_t part) {
  return guarded([&] {
    const Checkpoints::Listing listing = usable(checkpoints).checkpoints.fields(step, part);
    return bytes_of_step(listing.put, names_of(listing.fields));
  });
}

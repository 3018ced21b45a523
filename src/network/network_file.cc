#include "network/network_file.h"

#include <zip.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <memory>

#include "base/error.h"
#include "network/npy.h"
#include "network/zip_directory.h"
#include "network/zip_source.h"

namespace harrow {
namespace {

constexpr std::uint64_t kBatchElements = 4096;
// As in numpy, which writes the tensors and reads the result.
constexpr std::size_t kMostAxes = 64;

class Archive : public NetworkEntries {
 public:
  Archive(const Path& path, MemoryBudget& budget) : source_(File::open(path)) {
    spend_on_directories(source_.file(), budget);
    zip_.reset(source_.open());
    source_.throw_if_failed();
    if (!zip_) throw Refused("the network file is truncated, or is not an .npz archive");
    if (zip_get_num_entries(zip_.get(), 0) > 0) require_one_reading(File::open(path));
    for (zip_int64_t i = 0; i < zip_get_num_entries(zip_.get(), 0); ++i) {
      const char* name = zip_get_name(zip_.get(), i, 0);
      if (name && zip_name_locate(zip_.get(), name, 0) != i) replaced_[name] = i;
    }
  }

  void read_entry(const std::string& name, std::string_view subject, const Read& read) override {
    if (locate(name) >= 0 && locate(name + ".npy") >= 0) {
      throw Refused("{0} is in the .npz file both as {1} and as {1}.npy; keep only {1}.npy",
                    subject, name);
    }
    const zip_int64_t index = locate(name + ".npy");
    if (zip_stat_t facts; zip_stat_index(zip_.get(), index, 0, &facts) == 0) {
      check_entry(facts, subject);
    }
    const std::unique_ptr<zip_file_t, Close> entry(zip_fopen_index(zip_.get(), index, 0));
    source_.throw_if_failed();
    if (!entry) throw Refused("{} is missing from the .npz file, or cannot be read", subject);
    const auto inflate = [&](std::span<std::byte> into) {
      const zip_int64_t count = zip_fread(entry.get(), into.data(), into.size());
      source_.throw_if_failed();
      return count;
    };
    const ByteSource source = [&](std::span<std::byte> into) {
      if (std::cmp_not_equal(inflate(into), into.size())) throw Refused("is truncated or damaged");
    };
    with_subject(subject, [&] {
      read(source);
      // Only a read past the end makes libzip check the entry's CRC.
      std::byte extra;
      if (inflate({&extra, 1}) != 0) throw Refused("is damaged");
    });
  }

  void require_no_tensor_from(std::size_t count) const override {
    for (zip_int64_t i = 0; i < zip_get_num_entries(zip_.get(), 0); ++i) {
      const char* entry = zip_get_name(zip_.get(), i, 0);
      std::string_view name = entry ? entry : "";
      if (name.ends_with(".npy")) name.remove_suffix(4);
      if (!name.starts_with('t')) continue;
      std::size_t number = 0;
      std::from_chars(name.data() + 1, name.data() + name.size(), number);
      if (number >= count && name == fmt::format("t{}", number)) {
        throw Refused("the .npz file has a tensor {}, but `inputs` lists only t0 to t{}", name,
                      count - 1);
      }
    }
  }

 private:
  struct Close {
    void operator()(zip_t* zip) const { zip_discard(zip); }
    void operator()(zip_file_t* entry) const { zip_fclose(entry); }
  };

  void require_one_reading(const File& file) const {
    require_one_archive(file);
    require_plain_names(file, [&](std::uint64_t entry) {
      const char* name = zip_get_name(zip_.get(), entry, ZIP_FL_ENC_RAW);
      return std::string_view(name ? name : "");
    });
  }

  // No entry is read twice, so the time for all of them is in proportion to the archive and the
  // tensors, unless entries overlap.
  void check_entry(const zip_stat_t& facts, std::string_view subject) {
    // With other methods, the input decides how much memory inflating takes.
    if (facts.comp_method != ZIP_CM_STORE && facts.comp_method != ZIP_CM_DEFLATE) {
      throw Refused("{} is compressed by method {}; use deflate, as numpy does", subject,
                    facts.comp_method);
    }
    if (facts.comp_size > unread_) {
      throw Refused("{} is truncated, or shares its bytes with another entry of the .npz file",
                    subject);
    }
    unread_ -= facts.comp_size;
  }

  // Of several entries with one name, numpy reads the last, and libzip the first. -1 for none.
  zip_int64_t locate(const std::string& name) const {
    const auto last = replaced_.find(name);
    return last != replaced_.end() ? last->second : zip_name_locate(zip_.get(), name.c_str(), 0);
  }

  ZipSource source_;
  Bytes unread_ = source_.file().size();
  std::unique_ptr<zip_t, Close> zip_;
  std::map<std::string_view, zip_int64_t> replaced_;  // The names are the archive's.
};

Network structure_in(NetworkEntries& archive, MemoryBudget budget) {
  std::string json;
  archive.read_entry("network", "the entry `network`", [&](const ByteSource& source) {
    json = read_npy_text(read_npy_header(source), source, budget);
  });
  Network network = archive.parse(json, budget);
  archive.require_no_tensor_from(network.inputs.size());
  return network;
}

void check_shape(const Network& network, const Indices& axes, const NpyHeader& header) {
  if (header.shape.size() != axes.size()) {
    throw Refused("has {} axes but {} index labels", header.shape.size(), axes.size());
  }
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    if (header.shape[axis] != network.sizes[axes[axis]]) {
      throw Refused("has size {} on axis {}, but its index '{:.80}' has size {}",
                    header.shape[axis], axis, network.labels[axes[axis]],
                    network.sizes[axes[axis]]);
    }
  }
}

using TakeValues = std::function<void(std::span<const Complex>)>;

// Counts in the order of the file, within the element's sample if it has one.
std::string name_element(const Network& network, Indices axes, const NpyHeader& header,
                         std::uint64_t element) {
  if (header.fortran_order) std::ranges::reverse(axes);
  const auto axis = std::find(axes.begin(), axes.end(), network.sample_index);
  if (axis == axes.end()) return fmt::format("element {}", element);
  const auto inner = static_cast<std::uint64_t>(count_elements(network, {axis + 1, axes.end()}));
  const std::uint64_t samples = network.sizes[*axis];
  return fmt::format("element {} of sample {}", element / inner / samples * inner + element % inner,
                     element / inner % samples);
}

void read_values(const Network& network, const Indices& axes, const NpyHeader& header,
                 const ByteSource& source, const TakeValues& take) {
  const auto elements = static_cast<std::uint64_t>(count_elements(network, axes));
  std::vector<Complex> batch;
  for (std::uint64_t done = 0; done < elements; done += batch.size()) {
    batch.resize(std::min(kBatchElements, elements - done));
    read_npy_numbers(header, source, batch);
    const auto bad = std::ranges::find_if(batch, [](Complex value) {
      return !std::isfinite(value.real()) || !std::isfinite(value.imag());
    });
    if (bad != batch.end()) {
      throw Refused("holds NaN or infinity, at {}",
                    name_element(network, axes, header, done + (bad - batch.begin())));
    }
    take(batch);
  }
}

// Checks a tensor's array, and hands over its values in batches if there is a taker. Returns
// whether they are in Fortran order.
bool read_tensor(NetworkEntries& archive, const Network& network, std::size_t tensor,
                 const TakeValues& take) {
  const std::string name = fmt::format("t{}", tensor);
  const Indices& axes = network.inputs[tensor];
  bool fortran_order = false;
  archive.read_entry(name, "tensor " + name, [&](const ByteSource& source) {
    const NpyHeader header = read_npy_header(source);
    check_shape(network, axes, header);
    fortran_order = header.fortran_order;
    if (take) read_values(network, axes, header, source, take);
  });
  return fortran_order;
}

// Checked before anything is inflated, so that a small archive cannot fill the disk.
bool holds_real_arrays(NetworkEntries& archive, const Network& network) {
  bool real = true;
  for (std::size_t tensor = 0; real && tensor < network.inputs.size(); ++tensor) {
    read_tensor(archive, network, tensor, [&](auto batch) { real = real && all_real(batch); });
  }
  return real;
}

void check_total_size(const Network& network, const NetworkLimits& limits) {
  double bytes = 0;
  for (const Indices& axes : network.inputs) {
    bytes += count_elements(network, axes) * sizeof(Complex);
  }
  if (limits.quota_bytes && bytes > static_cast<double>(*limits.quota_bytes)) {
    throw Refused("the tensors take {:.0f} bytes as complex doubles, but your quota is {} ({})",
                  bytes, *limits.quota_bytes, format_bytes(*limits.quota_bytes));
  }
  if (bytes > static_cast<double>(limits.value_bytes)) {
    throw Refused("the network's tensors take {}, and there is room for {}", format_bytes(bytes),
                  format_bytes(limits.value_bytes));
  }
  if (bytes > static_cast<double>(limits.free_bytes)) {
    throw Unavailable("the network's tensors take {}, and this disk has {} free for them",
                      format_bytes(bytes), format_bytes(limits.free_bytes));
  }
}

void check_axis_counts(const Network& network) {
  const auto check = [](const Indices& axes, std::string_view subject) {
    if (axes.size() <= kMostAxes) return;
    throw Refused("{} has {} axes, and an array can have {}", subject, axes.size(), kMostAxes);
  };
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    check(network.inputs[tensor], fmt::format("tensor t{}", tensor));
  }
  check(network.output, "the output");
}

}  // namespace

void NetworkEntries::with_subject(std::string_view subject, const std::function<void()>& work) try {
  work();
} catch (const TooLarge& refusal) {
  throw TooLarge("{} {}", subject, refusal.what());
} catch (const Refused& refusal) {
  throw Refused("{} {}", subject, refusal.what());
}

bool holds_values(const Path& file) {
  if (!std::filesystem::is_regular_file(file)) throw Refused("there is no file {}", file.string());
  const File opened = File::open(file);
  std::string magic(std::min<Bytes>(2, opened.size()), '\0');
  opened.read(0, std::as_writable_bytes(std::span(magic)));
  return magic == "PK";
}

Network read_structure(const Path& file) {
  if (!holds_values(file)) return parse_network(read_file(file));
  MemoryBudget budget(NetworkLimits().memory);
  Archive archive(file, budget);
  Network network = structure_in(archive, budget);
  if (holds_real_arrays(archive, network)) network.element = ElementType::kFloat64;
  return network;
}

Network unpack_network(const Path& npz, const LeafFile& leaf_file, const NetworkLimits& limits) {
  if (!std::filesystem::is_regular_file(npz)) throw Refused("there is no file {}", npz.string());
  MemoryBudget budget(limits.memory);
  Archive archive(npz, budget);
  return unpack_network(archive, budget, leaf_file, limits);
}

Network unpack_network(NetworkEntries& archive, const MemoryBudget& budget,
                       const LeafFile& leaf_file, const NetworkLimits& limits) {
  Network network = structure_in(archive, budget);
  check_axis_counts(network);
  check_total_size(network, limits);

  LeafWriter writer(leaf_file);
  const TakeValues append = [&](auto batch) { writer.append(batch); };
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    const std::optional<LentArray> lent = archive.lend(fmt::format("t{}", tensor));
    if (read_tensor(archive, network, tensor, lent ? TakeValues() : append)) {
      std::ranges::reverse(network.inputs[tensor]);
      network.reversed.push_back(tensor);
    }
    lent ? writer.add_lent_tensor(*lent) : writer.end_tensor();
  }
  writer.finish();
  network.element = writer.element();
  return network;
}

}  // namespace harrow

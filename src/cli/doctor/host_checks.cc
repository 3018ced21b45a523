#include "cli/doctor/host_checks.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <set>

#include "base/error.h"
#include "base/machine/machine.h"
#include "cli/tunables.h"
#include "ledger/etcd/etcd_process.h"
#include "node/care/disk_watch.h"
#include "node/folder_format.h"
#include "node/tunables.h"
#include "store/disk.h"
#include "store/folders.h"
#include "tensor/blas.h"
#include "tensor/simd/simd.h"

namespace harrow::doctor {
namespace {

namespace fs = std::filesystem;

#if defined(__x86_64__)
constexpr std::size_t kUsualVectorWidth = 4;
#else
constexpr std::size_t kUsualVectorWidth = 2;
#endif

Path nearest_existing(Path folder) {
  while (!fs::exists(folder)) folder = folder.parent_path();
  return folder;
}

// The quickest of a few, since another process may be writing too.
Seconds time_a_sync(const Path& parent) {
  const TemporaryFolder folder(parent);
  File file = File::create(folder.path() / "probe");
  Seconds quickest = Seconds::max();
  for (int i = 0; i < kSyncProbes; ++i) {
    const auto began = Clock::now();
    file.write(0, std::vector<std::byte>(4 * KiB));
    file.sync();
    quickest = std::min<Seconds>(quickest, Clock::now() - began);
  }
  return quickest;
}

// Of the disk that `folder` is on, where `store` may take `budget`.
Finding check_room(const Path& folder, const Path& store, std::optional<Bytes> budget,
                   Bytes memory_cap) {
  const Path existing = nearest_existing(fs::absolute(folder));
  const Bytes size = std::min<Bytes>(fs::space(existing).capacity, budget.value_or(UINT64_MAX));
  const Bytes used = budget ? std::min(size, store::size_of(store)) : 0;
  const Bytes free = std::min(free_on_file_system(existing), size - used);
  const Bytes least = least_free_disk(memory_cap > 0 ? memory_cap : kAmpleDisk, size);
  std::string found =
      fmt::format("{} has {} free, of {}", folder.string(), format_bytes(free), format_bytes(size));
  if (free < least) {
    return {"disk", Health::kFault,
            fmt::format("{}; under {} it counts as full", found, format_bytes(least)),
            "make room, delete finished jobs (`harrow delete`), or raise `disk`"};
  }
  const Seconds sync = time_a_sync(existing);
  found += fmt::format(", and syncs in {:.1f} ms", 1e3 * sync.count());
  if (sync <= kSlowSync) return {"disk", Health::kOk, found};
  return {"disk", Health::kWarning, found, "put `data` on a local SSD: the ledger waits for syncs"};
}

dev_t device_of(const Path& folder) {
  struct stat status {};
  ::stat(nearest_existing(fs::absolute(folder)).c_str(), &status);
  return status.st_dev;
}

}  // namespace

Finding check_vector_instructions() {
  const SimdKernels& kernels = simd();
  const std::string found = fmt::format("the kernels use {}, on {} doubles at a time",
                                        kernels.instruction_set, kernels.vector_width);
  if (kernels.vector_width >= kUsualVectorWidth) return {"simd", Health::kOk, found};
  return {"simd", Health::kWarning, found + ", which is several times slower than AVX2",
          "if this is a virtual machine, give it the host's processor model (-cpu host)"};
}

Finding judge_blas(const std::string& kernel, std::size_t vector_width, double flops_per_second) {
  const std::set<std::string> with_avx512{"SkylakeX", "Cooperlake", "SapphireRapids"};
  const std::set<std::string> with_avx2{"Haswell", "Zen"};
  const std::size_t used = with_avx512.contains(kernel) ? 8 : with_avx2.contains(kernel) ? 4 : 2;
  const std::string found = fmt::format("OpenBLAS's {} kernel does {:.0f} GFlop/s on one core",
                                        kernel, flops_per_second / 1e9);
  if (used >= vector_width) return {"blas", Health::kOk, found};
  return {
      "blas", Health::kWarning,
      fmt::format("{}, on {} doubles at a time where the processor has room for {}", found, used,
                  vector_width),
      "`harrow limit` reads too low unless OPENBLAS_CORETYPE is unset for that one command; jobs "
      "use Harrow's own kernels"};
}

Finding check_blas() try {
  return judge_blas(blas_kernel_name(), simd().vector_width,
                    measure_zgemm_rate(kBlasProbeTime, kBlasProbeSize));
} catch (const Error& error) {
  return {"blas", Health::kWarning, error.what(), "only `harrow limit` needs it"};
}

Finding check_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const std::string found = fmt::format("a node may open {} files and sockets", limit.rlim_max);
  if (limit.rlim_max >= kLeastDescriptors) return {"descriptors", Health::kOk, found};
  return {"descriptors", Health::kFault,
          fmt::format("{}, and can need {}", found, kLeastDescriptors),
          "raise the hard limit: LimitNOFILE in the systemd unit, or nofile in limits.conf"};
}

Finding check_etcd() try {
  const EtcdProgram etcd = find_etcd();
  if (etcd.is_tested) return {"etcd", Health::kOk, etcd.path.string()};
  return {"etcd", Health::kWarning,
          fmt::format("{} is {}, a later patch release than was tested", etcd.path.string(),
                      etcd.version),
          "a node tries it at its first start, and refuses it if it fails; start one node first"};
} catch (const Unavailable& error) {
  return {"etcd", Health::kFault, error.what(),
          "every node needs it, since any may be made a voter"};
}

Finding check_memory(Bytes cap) {
  const std::string found =
      fmt::format("the cap is {}, of {}", format_bytes(cap), format_bytes(total_memory()));
  if (cap < total_memory()) return {"memory", Health::kOk, found};
  return {"memory", Health::kFault, found, "lower `memory`, leaving room for etcd and the system"};
}

Finding check_disk(const Path& folder, std::optional<Bytes> budget, Bytes memory_cap) try {
  check_folder_format(folder);
  const Path store = folder / "store";
  if (fs::is_symlink(store) && !fs::exists(store)) {
    return {"disk", Health::kFault, fmt::format("{} leads nowhere", store.string()),
            "mount its disk"};
  }
  if (device_of(store) == device_of(folder)) return check_room(folder, store, budget, memory_cap);
  const Finding of_folder = check_room(folder, store, std::nullopt, memory_cap);
  const Finding of_store = check_room(store, store, budget, memory_cap);
  return of_store.health > of_folder.health ? of_store : of_folder;
} catch (const Refused& error) {
  return {"disk", Health::kFault, error.what(), "see the part on upgrades in operations.md"};
} catch (const std::exception& error) {
  return {"disk", Health::kFault, error.what(), "let the node's user write to `data`"};
}

}  // namespace harrow::doctor

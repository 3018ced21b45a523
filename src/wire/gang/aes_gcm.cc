#include "wire/gang/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#ifdef HARROW_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

#include <memory>
#include <optional>

#include "base/error.h"

namespace harrow::wire {
namespace {

// Calls `transform(to, from, size)` for each stretch. Without `into`, it is transformed in place.
template <typename Transform>
void for_each_stretch(Stretches content, std::byte* into, Transform transform) {
  for (const std::span<std::byte> stretch : content) {
    transform(reinterpret_cast<std::uint8_t*>(into ? into : stretch.data()),
              reinterpret_cast<const std::uint8_t*>(stretch.data()), stretch.size());
    if (into) into += stretch.size();
  }
}

class OpenSslGcm : public AesGcm {
 public:
  Tag encrypt(const GcmRecord& record, Stretches content,
              std::span<std::byte> into) const override {
    EVP_CIPHER_CTX* const context = transform(kEncrypt, record, content, into.data());
    int unused = 0;
    Tag tag{};
    HARROW_CHECK(EVP_CipherFinal_ex(context, nullptr, &unused) == 1 &&
                 EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag.data()) == 1);
    return tag;
  }

  bool decrypt(const GcmRecord& record, Stretches content, Tag tag) const override {
    EVP_CIPHER_CTX* const context = transform(kDecrypt, record, content, nullptr);
    int unused = 0;
    HARROW_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, sizeof tag, tag.data()) == 1);
    return EVP_CipherFinal_ex(context, nullptr, &unused) == 1;
  }

 private:
  enum Way : std::uint8_t { kDecrypt, kEncrypt };

  // One context for each thread, and not for each of a thousand links: setting its key takes less
  // than encrypting 2 KiB.
  static EVP_CIPHER_CTX* transform(Way way, const GcmRecord& record, Stretches content,
                                   std::byte* into) {
    thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> own(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* const context = own.get();
    HARROW_CHECK(context != nullptr);
    const EVP_CIPHER* cipher = EVP_CIPHER_CTX_get0_cipher(context) ? nullptr : EVP_aes_128_gcm();
    HARROW_CHECK(EVP_CipherInit_ex(context, cipher, nullptr, record.key.data(), record.nonce.data(),
                                   way) == 1);
    const auto update = [&](std::uint8_t* to, const std::uint8_t* from, int size) {
      int unused = 0;
      HARROW_CHECK(EVP_CipherUpdate(context, to, &unused, from, size) == 1);
    };
    update(nullptr, record.head.data(), sizeof record.head);
    for_each_stretch(content, into, update);
    return context;
  }
};

#ifdef HARROW_HAS_IPSEC_MB
class IpsecGcm : public AesGcm {
 public:
  // The library's manager is large, and only its table of functions is kept.
  static std::optional<IpsecGcm> for_this_processor() {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    IMB_ARCH level = IMB_ARCH_NONE;
    if (manager) init_mb_mgr_auto(manager.get(), &level);
    if (level < IMB_ARCH_AVX2) return std::nullopt;
    return IpsecGcm(*manager);
  }

  Tag encrypt(const GcmRecord& record, Stretches content,
              std::span<std::byte> into) const override {
    return transform(encrypting_, record, content, into.data());
  }

  bool decrypt(const GcmRecord& record, Stretches content, Tag tag) const override {
    const Tag due = transform(decrypting_, record, content, nullptr);
    return CRYPTO_memcmp(due.data(), tag.data(), sizeof tag) == 0;
  }

 private:
  struct Way {
    aes_gcm_enc_dec_update_t update;
    aes_gcm_enc_dec_finalize_t finish;
  };

  explicit IpsecGcm(const IMB_MGR& table)
      : expand_key_(table.gcm128_pre),
        begin_(table.gcm128_init),
        encrypting_{table.gcm128_enc_update, table.gcm128_enc_finalize},
        decrypting_{table.gcm128_dec_update, table.gcm128_dec_finalize} {}

  Tag transform(const Way& way, const GcmRecord& record, Stretches content, std::byte* into) const {
    alignas(64) gcm_key_data key;
    gcm_context_data context;
    expand_key_(record.key.data(), &key);
    begin_(&key, &context, record.nonce.data(), record.head.data(), sizeof record.head);
    for_each_stretch(content, into, [&](std::uint8_t* to, const std::uint8_t* from, auto size) {
      way.update(&key, &context, to, from, size);
    });
    Tag tag{};
    way.finish(&key, &context, tag.data(), sizeof tag);
    return tag;
  }

  aes_gcm_pre_t expand_key_;
  aes_gcm_init_t begin_;
  Way encrypting_;
  Way decrypting_;
};
#endif

}  // namespace

const AesGcm& AesGcm::portable() {
  static const OpenSslGcm openssl;
  return openssl;
}

const AesGcm& AesGcm::fastest() {
#ifdef HARROW_HAS_IPSEC_MB
  static const std::optional<IpsecGcm> ipsec = IpsecGcm::for_this_processor();
  if (ipsec) return *ipsec;
#endif
  return portable();
}

}  // namespace harrow::wire

#include "node/app/data_directory.hpp"

#include <gmock/gmock.h>

#include "testing/support/temporary_directory.hpp"

namespace larkspur::node_app {
namespace {

using testing::HasSubstr;

class DataDirectoryTest : public testing::Test {
 protected:
  std::string get_refusal() {
    const auto opened = DataDirectory::open(config, network);
    if (opened) return "";
    EXPECT_EQ(opened.error().code, ErrorCode::kInvalidDataDirectory);
    return opened.error().message;
  }

  IdentityFile register_node() {
    DataDirectory opened = DataDirectory::open(config, network).value();
    IdentityFile file = opened.get_identity_file();
    wire::Certificate certificate;
    certificate.set_public_key(scheme.derive_key_pair(file.seed).public_key.to_bytes());
    certificate.set_salt(std::string(32, 's'));
    certificate.set_payout_account(config.payout_account->key.to_bytes());
    certificate.set_position_limit(16);
    file.certificate = StatementCodec(scheme, network).sign(ledger_key, certificate);
    EXPECT_TRUE(opened.save_identity_file(file));
    return file;
  }

  const SignatureScheme& scheme = get_ed25519_scheme();
  const KeyPair ledger_key = scheme.derive_key_pair({});
  TemporaryDirectory parent;
  NetworkConfig network{.ledger_key = ledger_key.public_key};
  NodeConfig config{.data_directory = parent.get_path() / "node",
                    .invitation_token = "token",
                    .payout_account = AccountId{}};
  const std::filesystem::path identity_path = config.data_directory / kIdentityFileName;
};

TEST_F(DataDirectoryTest, FirstStartSavesPrivateKeyThatTheNextStartReuses) {
  const KeySeed seed = DataDirectory::open(config, network)->get_identity_file().seed;
  EXPECT_EQ(DataDirectory::open(config, network)->get_identity_file().seed, seed);
  EXPECT_EQ(std::filesystem::status(identity_path).permissions(), std::filesystem::perms{0600});
}

TEST_F(DataDirectoryTest, FirstStartIgnoresRemainsOfAnInterruptedOne) {
  ASSERT_TRUE(ensure_directory(config.data_directory / "lost+found"));
  ASSERT_TRUE(write_file(identity_path.string() + ".a1B2c3", "", Overwrite::kNo));
  EXPECT_EQ(get_refusal(), "");
}

TEST_F(DataDirectoryTest, RefusesMissingDirectoryOfKnownNodeDespiteInvitation) {
  config.node_id = NodeId{};
  EXPECT_THAT(get_refusal(), HasSubstr("does not exist"));
  EXPECT_FALSE(std::filesystem::exists(config.data_directory));
}

TEST_F(DataDirectoryTest, RefusesDirectoryOfAnotherNode) {
  config.node_id = register_node().to_identity(network)->id;
  EXPECT_EQ(read_node_id(config.data_directory), config.node_id);
  EXPECT_EQ(get_refusal(), "");
  config.node_id->bytes[0] ^= 1;
  EXPECT_THAT(get_refusal(), HasSubstr("belongs to node"));
}

TEST_F(DataDirectoryTest, RefusesDamagedIdentity) {
  IdentityFile file = register_node();
  file.seed.bytes[0] ^= 1;
  for (const std::string& text : {file.to_json(), file.to_json().substr(0, 99), std::string()}) {
    ASSERT_TRUE(write_file(identity_path, text, Overwrite::kYes));
    EXPECT_THAT(get_refusal(), HasSubstr("identity file is damaged"));
    EXPECT_EQ(read_file(identity_path, kMiB), text);
  }
}

TEST_F(DataDirectoryTest, RefusesNewerIdentityFormat) {
  register_node();
  ASSERT_TRUE(write_file(identity_path, R"({"format_version": 2})", Overwrite::kYes));
  EXPECT_EQ(DataDirectory::open(config, network).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace larkspur::node_app

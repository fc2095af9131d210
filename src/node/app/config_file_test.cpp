#include "node/app/config_file.hpp"

#include <gmock/gmock.h>

#include "common/core/file.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::node_app {
namespace {

using testing::HasSubstr;

std::string get_error_message(std::string_view text) {
  const auto values = parse_config_file(text, "/etc/node.toml");
  if (!values) return values.error().message;
  const auto config = parse_config(*values);
  return config ? "" : config.error().message;
}

TEST(ConfigFileTest, AcceptsFileSavedOnWindows) {
  const auto values = parse_config_file(
      "\xEF\xBB\xBF data-dir = 'data'\r\ncapacity = \" 2 TB \"\r\npositions = 8\r\n"
      "port_mapping = false\r\nnetwork = '/srv/network.json'\r\n",
      "/etc/node.toml");
  const NodeConfig config = parse_config(values.value()).value();
  EXPECT_EQ(config.data_directory, "/etc/data");
  EXPECT_EQ(config.network_file, "/srv/network.json");
  EXPECT_EQ(config.capacity_bytes, 2048 * kGiB);
  EXPECT_EQ(config.position_count, 8);
  EXPECT_EQ(config.port_mapping, PortMappingMode::kOff);
}

TEST(ConfigFileTest, NamesTheCauseOfEachError) {
  EXPECT_THAT(get_error_message("\ncapacity = 2T"), HasSubstr("'/etc/node.toml', line 2"));
  EXPECT_THAT(get_error_message("capcity = '2T'"), HasSubstr("'capcity' is not a setting"));
  EXPECT_THAT(get_error_message("capacity = 1.5"), HasSubstr("quoted string or an integer"));
  EXPECT_THAT(get_error_message("capacity = 500"), HasSubstr("capacity: 500 bytes is less"));
  EXPECT_THAT(get_error_message("data_dir = 'a'\ndata-dir = 'b'"), HasSubstr("is set twice"));
  EXPECT_THAT(get_error_message("upload_limit = '0'"), HasSubstr("use off for no limit"));
  EXPECT_THAT(get_error_message("positions = 257"), HasSubstr("from 1 to 256"));
  EXPECT_THAT(get_error_message("port_mapping = true\nadvertise = 'a:1'"), HasSubstr("excludes"));
  EXPECT_THAT(get_error_message("\xFF\xFE#"), HasSubstr("UTF-16"));
}

TEST(ConfigFileTest, FormattedFileHasTheSameValues) {
  const SettingValues values = {{"data_dir", "/srv/\"caf\xC3\xA9\"\n\\"}, {"capacity", "2T"}};
  EXPECT_EQ(parse_config_file(format_config_file(values), "node.toml"), values);
}

TEST(ConfigFileTest, EveryExampleIsValid) {
  SettingValues values;
  for (const Setting& setting : list_settings()) {
    if (!setting.example.empty()) values[setting.key] = setting.example;
  }
  EXPECT_TRUE(parse_config(values));
}

TEST(ConfigFileTest, FlagsOverrideTheFile) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "node.toml";
  ASSERT_TRUE(write_file(path, "capacity = '1G'\npositions = 3", Overwrite::kNo));
  const NodeConfig config = load_config({path, {{"capacity", "2G"}}}).value();
  EXPECT_EQ(config.capacity_bytes, 2 * kGiB);
  EXPECT_EQ(config.position_count, 3);
}

}  // namespace
}  // namespace larkspur::node_app

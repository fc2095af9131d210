// A node's log replica without the rest of the node, for tests whose faults may hit any node.

#include "common/cli/program.hpp"
#include "common/core/file.hpp"
#include "common/transport/tls_transport.hpp"
#include "ledger/log/replica_service.hpp"
#include "ledger/log/sqlite_log_store.hpp"

namespace larkspur {
namespace {

struct ReplicaOptions {
  std::string directory;
  std::string network_file;
  std::string listen_endpoint;
};

Result<CommandOutput> run_replica(const ReplicaOptions& options) {
  ASSIGN_OR_RETURN(const auto network, NetworkConfig::from_file(options.network_file));
  ASSIGN_OR_RETURN(const HostPort address, HostPort::from_text(options.listen_endpoint));
  const auto ip = IpAddress::from_text(address.host);
  if (!ip) return make_error(ErrorCode::kInvalidArgument, "--listen needs an IP address");
  const Endpoint endpoint{*ip, address.port};
  RETURN_IF_ERROR(ensure_directory(options.directory));
  ASSIGN_OR_RETURN(auto directory, storage::PinnedDirectory::open(options.directory));
  const SignatureScheme& signatures = get_ed25519_scheme();
  // The key survives the loss of the directory, and is no secret.
  const KeyPair key_pair = signatures.derive_key_pair({compute_sha256({endpoint.to_text()}).bytes});
  AsioLoop loop;
  SystemRandom random;
  ledger_log::SqliteLogStore store(loop, std::move(directory));
  RpcServer server;
  ledger_log::ReplicaService service({loop, random, signatures}, network.ledger_key, store, server);
  ASSIGN_OR_RETURN(const auto transport,
                   TlsTransport::create(loop, {.key_pair = key_pair,
                                               .network_id = network.id,
                                               .network_parameters = network.parameters,
                                               .listen_endpoint = endpoint}));
  transport->set_handler(&server);
  loop.run_task(loop.wait_for_stop_signal());
  transport->set_handler(nullptr);
  return CommandOutput();
}

}  // namespace
}  // namespace larkspur

int main(int argument_count, char** arguments) {
  using namespace larkspur;
  Program program("larkspur-log-replica", "Stores the ledger's log of a test network.");
  ReplicaOptions options;
  CLI::App& root = program.get_root();
  root.add_option("--dir", options.directory, "The directory of the log")->required();
  root.add_option("--network", options.network_file, "The network file")->required();
  root.add_option("--listen", options.listen_endpoint, "IP:PORT")->required();
  program.set_action(
      root, "larkspur-log-replica --dir log --network network.json --listen 127.0.0.1:7310",
      [&] { return run_replica(options); });
  return program.run(argument_count, arguments);
}

#pragma once

#include <functional>

#include "common/transport/calling_connection.hpp"

namespace larkspur::transport {

// A connection that both ends dial at once. Either end may call, but only the methods that
// is_punchable_method permits.
class PunchedConnection final : public CallingConnection {
 public:
  // Is called when the connection is established, a stream ends, or it closes.
  using Observer = std::function<void(PunchedConnection&)>;

  PunchedConnection(ConnectionContext& context, const HolePunch& punch, Observer observer);

  // Dials from `source`, and waits for the end of the handshake. Closes the connection if it fails
  // or is cancelled. The caller keeps the connection alive until the Task ends.
  Task<Result<>> establish_connection(Endpoint source, Duration timeout);

  const PublicKey& get_expected_key() const { return expected_key_; }

 private:
  Result<> on_established() override;
  Result<> on_frame(const Frame& frame) override;
  void on_closed(const Error& error) override;
  bool try_admit() override { return true; }
  void on_stream_ended() override;

  PublicKey expected_key_;
  TlsRole role_;
  Observer observer_;
  std::optional<Result<>> handshake_result_;
  Condition handshake_ended_;
  Timer idle_timer_;
};

}  // namespace larkspur::transport

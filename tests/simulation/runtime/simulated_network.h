#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "runtime/network.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// TCP connections between simulated processes: ordered, with latency and a bounded window.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  std::unique_ptr<Listener> create_listener(SimulatedLoop& loop, const std::string& address,
                                            Network::AcceptCallback callback);
  // `deadline` is on the clock of `loop`.
  void connect_stream(SimulatedLoop& loop, std::string address, TimePoint deadline,
                      Network::ConnectCallback callback);

  void block_link(const SimulatedProcess& source, const SimulatedProcess& target);
  void unblock_link(const SimulatedProcess& source, const SimulatedProcess& target);
  void unblock_all_links();
  // Retries the delivery of stalled segments.
  void resume_deliveries();
  void reset_connections(const SimulatedProcess& process);
  // Tells each stream of `process` that it can be readable.
  void notify_readers(const SimulatedProcess& process);
  // Closes the listeners and streams of a process that has crashed.
  void close_endpoints(const SimulatedProcess& process);

 private:
  enum class SegmentType : uint8_t { kData, kFinish, kReset };
  struct Segment;
  struct Endpoint;
  struct Connection;
  struct ListenerState;
  class SimulatedStream;
  class SimulatedListener;
  using EndpointPointer = std::shared_ptr<Endpoint>;

  [[nodiscard]] bool is_blocked(const SimulatedProcess& source,
                                const SimulatedProcess& target) const;
  Duration generate_latency();
  std::unique_ptr<Stream> establish_connection(SimulatedLoop& loop,
                                               const std::shared_ptr<ListenerState>& listener);
  void remove_expired_connections();
  // Returns both endpoints of every connection, in the order of creation.
  std::vector<EndpointPointer> get_endpoints();
  void send_segment(const EndpointPointer& target, SegmentType type, std::string_view data = {},
                    Duration delay = 0ns);
  void deliver_segments(const EndpointPointer& target);
  void reset_connection(const EndpointPointer& endpoint);
  static EndpointPointer get_peer(const EndpointPointer& endpoint);
  static void notify_observer(const EndpointPointer& endpoint, void (StreamObserver::*method)());

  Simulator& simulator_;
  // A closed listener stays, to record which process has the address.
  std::map<std::string, std::shared_ptr<ListenerState>> listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  // Only used for lookups, so its address order affects nothing.
  std::set<std::pair<const SimulatedProcess*, const SimulatedProcess*>> blocked_links_;
  uint64_t stream_count_ = 0;
};

}  // namespace tessera

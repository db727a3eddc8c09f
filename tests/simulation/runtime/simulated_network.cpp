#include "simulation/runtime/simulated_network.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <deque>
#include <stdexcept>

#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/simulated_loop.h"

namespace tessera {
namespace {

// The limit of the bytes that one endpoint has been sent and has not read.
constexpr size_t kWindowSize = size_t{512} << 10;
constexpr double kSplitProbability = 0.05;
constexpr Duration kConnectRetryInterval = 100ms;

}  // namespace

struct SimulatedNetwork::Segment {
  TimePoint arrival_time;
  SegmentType type;
  std::string data;
};

struct SimulatedNetwork::Endpoint {
  Endpoint* peer = nullptr;
  SimulatedProcess* process = nullptr;
  SimulatedLoop* loop = nullptr;
  StreamObserver* observer = nullptr;
  // Segments on their way to this endpoint.
  std::deque<Segment> in_flight;
  std::string received;
  size_t unread_byte_count = 0;
  bool is_write_blocked = false;
  bool has_received_finish = false;
  bool has_received_reset = false;
  // A reset is on its way to this endpoint or has arrived, so nothing sent to it later arrives.
  bool is_reset_sent = false;
  bool is_closed = false;
};

struct SimulatedNetwork::Connection {
  std::array<Endpoint, 2> endpoints;
};

struct SimulatedNetwork::ListenerState {
  SimulatedLoop& loop;
  Network::AcceptCallback callback;
  bool is_open = true;
};

class SimulatedNetwork::SimulatedListener : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<ListenerState> state) : state_(std::move(state)) {}
  ~SimulatedListener() override {
    state_->is_open = false;
    state_->callback = nullptr;
  }

 private:
  std::shared_ptr<ListenerState> state_;
};

class SimulatedNetwork::SimulatedStream : public Stream {
 public:
  SimulatedStream(SimulatedNetwork& network, EndpointPointer endpoint)
      : network_(network), endpoint_(std::move(endpoint)) {}
  ~SimulatedStream() override {
    endpoint_->observer = nullptr;
    if (std::exchange(endpoint_->is_closed, true)) return;
    network_.send_segment(get_peer(endpoint_),
                          endpoint_->received.empty() ? SegmentType::kFinish : SegmentType::kReset);
  }

  void attach_to_loop(EventLoop& loop, StreamObserver& observer) override {
    endpoint_->loop = &dynamic_cast<SimulatedLoop&>(loop);
    endpoint_->observer = &observer;
    notify_observer(endpoint_, &StreamObserver::handle_readable);
  }
  void detach_from_loop() override { endpoint_->observer = nullptr; }

  IoResult read_bytes(std::span<char> buffer) override {
    Endpoint& local = *endpoint_;
    if (local.received.empty()) {
      return {0, local.has_received_finish || local.has_received_reset || local.is_closed};
    }
    const size_t byte_count = local.received.copy(buffer.data(), buffer.size());
    local.received.erase(0, byte_count);
    local.unread_byte_count -= byte_count;
    if (std::exchange(local.peer->is_write_blocked, false)) {
      notify_observer(get_peer(endpoint_), &StreamObserver::handle_writable);
    }
    return {byte_count, false};
  }

  IoResult write_bytes(std::string_view data) override {
    Endpoint& local = *endpoint_;
    if (local.has_received_reset || local.is_closed || !local.process->is_running()) {
      return {0, true};
    }
    Simulator& simulator = network_.simulator_;
    const size_t byte_count = std::min(data.size(), kWindowSize - local.peer->unread_byte_count);
    local.is_write_blocked = byte_count < data.size();
    if (byte_count == 0) return {};
    data = data.substr(0, byte_count);
    simulator.events_->add_to_trace(data);
    local.peer->unread_byte_count += byte_count;
    const EndpointPointer peer = get_peer(endpoint_);
    if (simulator.write_interceptor_ && !peer->is_reset_sent) {
      if (const auto delay =
              simulator.write_interceptor_(*local.process, *peer->process, data, id_)) {
        network_.send_segment(peer, SegmentType::kData, data, *delay);
        network_.send_segment(peer, SegmentType::kReset);
        network_.send_segment(endpoint_, SegmentType::kReset);
        return {byte_count, false};
      }
    }
    if (simulator.generate_boolean(kSplitProbability)) {
      const size_t prefix_size = simulator.generate_random() % data.size();
      network_.send_segment(peer, SegmentType::kData, data.substr(0, prefix_size));
      data.remove_prefix(prefix_size);
    }
    network_.send_segment(peer, SegmentType::kData, data);
    if (simulator.generate_boolean(simulator.options_.connection_reset_probability)) {
      network_.reset_connection(endpoint_);
    }
    return {byte_count, false};
  }

 private:
  SimulatedNetwork& network_;
  EndpointPointer endpoint_;
  const uint64_t id_ = ++network_.stream_count_;
};

std::unique_ptr<Listener> SimulatedNetwork::create_listener(SimulatedLoop& loop,
                                                            const std::string& address,
                                                            Network::AcceptCallback callback) {
  std::shared_ptr<ListenerState>& state = listeners_[address];
  if (state && state->is_open) {
    throw std::runtime_error(
        fmt::format("could not listen on {}: Address already in use", address));
  }
  state = std::make_shared<ListenerState>(ListenerState{loop, std::move(callback)});
  return std::make_unique<SimulatedListener>(state);
}

void SimulatedNetwork::connect_stream(SimulatedLoop& loop, std::string address, TimePoint deadline,
                                      Network::ConnectCallback callback) {
  const TimePoint attempt_time = std::min(deadline, loop.get_time() + 2 * generate_latency());
  loop.start_timer(attempt_time, [this, &loop, address = std::move(address), deadline, attempt_time,
                                  callback = std::move(callback)]() mutable {
    if (attempt_time == deadline) return callback(nullptr, {"Connection timed out"});
    const auto listener = listeners_.find(address);
    if (listener == listeners_.end())
      return callback(nullptr, {"Connection refused", ErrorCause::kConnectionRefused});
    const SimulatedProcess& target = listener->second->loop.get_process();
    if (is_blocked(loop.get_process(), target) || is_blocked(target, loop.get_process())) {
      loop.start_timer(std::min(deadline, loop.get_time() + kConnectRetryInterval),
                       [this, &loop, address, deadline, callback = std::move(callback)]() mutable {
                         connect_stream(loop, std::move(address), deadline, std::move(callback));
                       });
    } else if (listener->second->is_open) {
      callback(establish_connection(loop, listener->second), {});
    } else {
      callback(nullptr, {"Connection refused", ErrorCause::kConnectionRefused});
    }
  });
}

std::unique_ptr<Stream> SimulatedNetwork::establish_connection(
    SimulatedLoop& loop, const std::shared_ptr<ListenerState>& listener) {
  const auto connection = std::make_shared<Connection>();
  if (connections_.size() == connections_.capacity()) remove_expired_connections();
  connections_.push_back(connection);
  auto& [client, server] = connection->endpoints;
  client.peer = &server;
  client.process = &loop.get_process();
  server.peer = &client;
  server.process = &listener->loop.get_process();
  auto stream = std::make_unique<SimulatedStream>(*this, EndpointPointer(connection, &server));
  listener->loop.post_callback([listener, stream = std::move(stream)]() mutable {
    if (listener->is_open) listener->callback(std::move(stream));
  });
  return std::make_unique<SimulatedStream>(*this, EndpointPointer(connection, &client));
}

void SimulatedNetwork::block_link(const SimulatedProcess& source, const SimulatedProcess& target) {
  blocked_links_.emplace(&source, &target);
}

void SimulatedNetwork::unblock_link(const SimulatedProcess& source,
                                    const SimulatedProcess& target) {
  blocked_links_.erase({&source, &target});
  resume_deliveries();
}

void SimulatedNetwork::unblock_all_links() {
  blocked_links_.clear();
  resume_deliveries();
}

void SimulatedNetwork::resume_deliveries() {
  for (const EndpointPointer& endpoint : get_endpoints()) {
    if (endpoint->in_flight.empty()) continue;
    simulator_.schedule_event(generate_latency(), [this, endpoint] { deliver_segments(endpoint); });
  }
}

void SimulatedNetwork::reset_connections(const SimulatedProcess& process) {
  for (const EndpointPointer& endpoint : get_endpoints()) {
    if (endpoint->process == &process) reset_connection(endpoint);
  }
}

void SimulatedNetwork::notify_readers(const SimulatedProcess& process) {
  for (const EndpointPointer& endpoint : get_endpoints()) {
    if (endpoint->process == &process) notify_observer(endpoint, &StreamObserver::handle_readable);
  }
}

void SimulatedNetwork::close_endpoints(const SimulatedProcess& process) {
  for (const auto& [address, listener] : listeners_) {
    if (&listener->loop.get_process() == &process) listener->is_open = false;
  }
  for (const EndpointPointer& endpoint : get_endpoints()) {
    if (endpoint->process != &process || endpoint->is_closed) continue;
    endpoint->is_closed = true;
    endpoint->observer = nullptr;
    if (simulator_.generate_boolean(0.5)) {
      reset_connection(endpoint);
    } else {
      send_segment(get_peer(endpoint), SegmentType::kReset);
    }
  }
}

bool SimulatedNetwork::is_blocked(const SimulatedProcess& source,
                                  const SimulatedProcess& target) const {
  return source.is_silent_ || target.is_silent_ || blocked_links_.contains({&source, &target});
}

Duration SimulatedNetwork::generate_latency() {
  return simulator_.generate_duration(simulator_.options_.min_network_latency,
                                      simulator_.options_.max_network_latency);
}

void SimulatedNetwork::remove_expired_connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
}

std::vector<SimulatedNetwork::EndpointPointer> SimulatedNetwork::get_endpoints() {
  remove_expired_connections();
  std::vector<EndpointPointer> endpoints;
  for (const std::weak_ptr<Connection>& weak_connection : connections_) {
    const std::shared_ptr<Connection> connection = weak_connection.lock();
    for (Endpoint& endpoint : connection->endpoints) endpoints.emplace_back(connection, &endpoint);
  }
  return endpoints;
}

void SimulatedNetwork::send_segment(const EndpointPointer& target, SegmentType type,
                                    std::string_view data, Duration delay) {
  if (target->is_reset_sent) return;
  target->is_reset_sent = type == SegmentType::kReset;
  TimePoint time = simulator_.events_->get_time() + generate_latency() + delay +
                   target->peer->process->delays_.network;
  if (!target->in_flight.empty()) time = std::max(time, target->in_flight.back().arrival_time);
  target->in_flight.push_back({time, type, std::string(data)});
  simulator_.events_->add_event(time, [this, target] { deliver_segments(target); });
}

void SimulatedNetwork::deliver_segments(const EndpointPointer& target) {
  if (is_blocked(*target->peer->process, *target->process)) return;
  std::deque<Segment>& segments = target->in_flight;
  const size_t initial_segment_count = segments.size();
  while (!segments.empty() && segments.front().arrival_time <= simulator_.events_->get_time()) {
    const Segment segment = std::move(segments.front());
    segments.pop_front();
    if (segment.type == SegmentType::kFinish) {
      target->has_received_finish = true;
    } else if (segment.type == SegmentType::kReset) {
      target->has_received_reset = true;
      notify_observer(target, &StreamObserver::handle_writable);
    } else if (target->is_closed) {
      send_segment(get_peer(target), SegmentType::kReset);
    } else {
      target->received += segment.data;
    }
  }
  if (segments.size() < initial_segment_count) {
    notify_observer(target, &StreamObserver::handle_readable);
  }
}

void SimulatedNetwork::reset_connection(const EndpointPointer& endpoint) {
  for (const EndpointPointer& target : {endpoint, get_peer(endpoint)}) {
    if (target->is_reset_sent) continue;
    // A random prefix of the segments in flight still arrives.
    target->in_flight.resize(simulator_.generate_random() % (target->in_flight.size() + 1));
    send_segment(target, SegmentType::kReset);
  }
}

SimulatedNetwork::EndpointPointer SimulatedNetwork::get_peer(const EndpointPointer& endpoint) {
  return {endpoint, endpoint->peer};
}

void SimulatedNetwork::notify_observer(const EndpointPointer& endpoint,
                                       void (StreamObserver::*method)()) {
  if (endpoint->observer == nullptr) return;
  SimulatedLoop* loop = endpoint->loop;
  loop->start_timer(loop->get_time(), [endpoint, method, loop] {
    if (endpoint->observer != nullptr && endpoint->loop == loop) (endpoint->observer->*method)();
  });
}

}  // namespace tessera

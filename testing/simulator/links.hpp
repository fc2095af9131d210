#pragma once

#include "common/protocol/placement.hpp"
#include "testing/world/network.hpp"

namespace larkspur::simulator {

// Returns a lossless link with a latency of 5 ms.
sim::Link make_link(double up_mbit_per_second, double down_mbit_per_second);

// Returns a DSL, cable or fiber link: an uplink of 5 to 1,000 Mbit/s. Between two such links the
// round trip is 20 to 200 ms and the loss 0.1 to 1%.
sim::Link draw_home_link(Random& random);

// The same with the rates of the test bed's dsl, cable and fiber links.
sim::Link draw_test_bed_link(Random& random);

// Returns a symmetric link of 20, 100 or 1,000 Mbit/s with the latency and loss of a home link.
sim::Link draw_client_link(Random& random);

// A disk of 0.5 to 16 TiB gives 8 to 256 positions, if the node's links allow them. With the
// weights of protocol version 2, a node has 4 to 64, and only its uplink limits them.
size_t draw_position_count(Random& random, const sim::Link& link,
                           const NetworkParameters& parameters);

}  // namespace larkspur::simulator

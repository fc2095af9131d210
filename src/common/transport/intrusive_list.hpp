#pragma once

#include <boost/intrusive/list.hpp>

namespace larkspur::transport {

// An element leaves its list when it is destroyed, which is how a cancelled request leaves a queue.
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

}  // namespace larkspur::transport

#pragma once

#include <algorithm>
#include <list>
#include <map>

#include "common/core/scope_exit.hpp"
#include "common/core/shared_result.hpp"

namespace larkspur {

// Keeps the `capacity` most recently used results of asynchronous loads. It keeps no error.
template <typename Key, typename Value>
class ResultCache {
 public:
  ResultCache(EventLoop& loop, size_t capacity) : loop_(loop), capacity_(capacity) {}

  // Starts `load` unless `key` is cached or being loaded. A load is cancelled with the last of its
  // readers, so that a player that seeks does not wait behind its earlier read-ahead.
  Task<Result<Value>> read_value(Key key, Task<Result<Value>> load) {
    if (const auto item = std::ranges::find(items_, key, &Item::key); item != items_.end()) {
      items_.splice(items_.begin(), items_, item);
      co_return item->value;
    }
    // The element stays in the map while it has a reader.
    Load& shared = loads_.try_emplace(key, loop_).first->second;
    const ScopeExit release([&] {
      if (--shared.reader_count == 0) loads_.erase(key);
    });
    if (++shared.reader_count == 1) {
      shared.task = forward_result(load_and_keep(key, std::move(load)), shared.result);
      shared.task.start();
    }
    co_return co_await shared.result.wait_for_result();
  }

  bool is_loading(const Key& key) const { return loads_.contains(key); }

 private:
  struct Item {
    Key key;
    Value value;
  };
  struct Load {
    explicit Load(EventLoop& loop) : result(loop) {}
    SharedResult<Value> result;
    size_t reader_count = 0;
    Task<> task;
  };

  Task<Result<Value>> load_and_keep(Key key, Task<Result<Value>> load) {
    CO_ASSIGN_OR_RETURN(Value value, co_await load);
    if (items_.size() == capacity_) items_.pop_back();
    items_.push_front({key, value});
    co_return value;
  }

  EventLoop& loop_;
  size_t capacity_;
  std::list<Item> items_;  // The most recently used first.
  std::map<Key, Load> loads_;
};

}  // namespace larkspur

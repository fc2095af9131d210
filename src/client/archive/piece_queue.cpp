#include "client/archive/piece_queue.hpp"

#include "common/core/async.hpp"

namespace larkspur {

void PieceQueue::set_window(size_t piece_count) {
  window_ = std::max<size_t>(piece_count, 1);
  while (fetches_.size() > window_) fetches_.pop_back();
  fill_window();
}

void PieceQueue::push_piece(Slice piece) {
  pieces_.push_back(std::move(piece));
  fill_window();
}

Task<Result<Payload>> PieceQueue::read_first() {
  if (has_failed(0)) {
    for (size_t index = 0; index < fetches_.size(); ++index) {
      if (has_failed(index)) start_fetch(index);
    }
  }
  while (!fetches_.front().bytes) co_await fetch_ended_.wait();
  co_return *fetches_.front().bytes;
}

void PieceQueue::pop_first() {
  pieces_.pop_front();
  fetches_.pop_front();
  for (const Fetch& fetch : fetches_) --*fetch.rank;
  fill_window();
}

void PieceQueue::start_fetch(size_t index) {
  Fetch& fetch = fetches_[index];
  fetch.bytes.reset();
  fetch.rank = reader_.get_source().add_fetch_rank(pieces_[index].chunk.address, index);
  fetch.task = store_result(reader_.read_piece(pieces_[index]), fetch.bytes, fetch_ended_);
  fetch.task.start();
}

void PieceQueue::fill_window() {
  while (fetches_.size() < std::min(window_, pieces_.size())) {
    fetches_.emplace_back();
    start_fetch(fetches_.size() - 1);
  }
}

}  // namespace larkspur

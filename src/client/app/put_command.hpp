#pragma once

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// Adds nothing for an upload that has not started.
void report_upload(const Job& job, const UploadSummary& upload, Amount unconfirmed_amount,
                   CommandOutput& output);

// See Account::put_sources. The stream is standard input.
Task<Result<>> run_put(CommandContext& context, PutOptions options);

}  // namespace larkspur::client_app

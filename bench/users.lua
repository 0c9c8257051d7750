-- For wrk, in users.py. The arguments are the token, and a file of requests: on each line a path, a
-- body, and the rows of its answer, with tabs between. A # in a body becomes a new number. A third
-- argument is the mean time for which a user pauses, in milliseconds.
local threads = {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("number", #threads)
end

function init(arguments)
  headers, requests, answers, sent, wrong = { Authorization = "Token " .. arguments[1] }, {}, {}, 0, 0
  refused = 0
  for line in io.lines(arguments[2]) do
    local path, body, answer = line:match("(.*)\t(.*)\t(.*)")
    table.insert(requests, { path, body })
    answers[answer] = true
  end
  if arguments[3] then
    math.randomseed(tonumber(wrk.port) + tonumber(arguments[2]:sub(-4):gsub("_", "0"), 36))
    delay = function()
      return math.random(0, 2 * arguments[3])
    end
  end
end

function request()
  sent = sent + 1
  local path, body = unpack(requests[(sent + number * 97) % #requests + 1])
  return wrk.format("POST", path, headers, (body:gsub("#", string.format("%d%09d", number, sent))))
end

function response(status, _, body)
  if status >= 300 then
    refused = refused + 1
    if refused == 1 then
      io.stderr:write("the first refusal: ", body:sub(1, 200), "\n")
    end
  elseif not answers[body:match('"rows":(.*),"sources"') or ""] then
    wrong = wrong + 1
    io.stderr:write("a wrong answer: ", body:sub(1, 400), "\n")
  end
end

function done(summary, latency)
  local failed = summary.errors.connect + summary.errors.read + summary.errors.timeout
  local all_wrong = 0
  for _, thread in ipairs(threads) do
    failed = failed + thread:get("refused")
    all_wrong = all_wrong + thread:get("wrong")
  end
  local waits = {}
  for percent = 1, 99 do
    waits[percent] = latency:percentile(percent)
  end
  print(summary.requests, failed, all_wrong, table.concat(waits, " "), latency.max)
end

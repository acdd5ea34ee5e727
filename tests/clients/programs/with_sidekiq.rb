# A Sidekiq server that runs jobs now and later. Sidekiq reads REDIS_URL by itself.
require "sidekiq"
require "sidekiq/api"

class Double
  include Sidekiq::Worker

  def perform(number)
    Sidekiq.redis { |redis| redis.rpush("results", 2 * number) }
  end
end

unless Sidekiq.server?
  server = spawn("sidekiq", "--require", File.expand_path(__FILE__), out: :err)
  begin
    20.times { |number| Double.perform_async(number) }
    Double.perform_in(3600, 20)
    Sidekiq::ScheduledSet.new.each(&:add_to_queue)
    results = Array.new(21) { Sidekiq.redis { |redis| redis.blpop("results", timeout: 60) }.last.to_i }
    raise "wrong results: #{results}" unless results.sort == (0..40).step(2).to_a
    raise "jobs are left" unless Sidekiq::Stats.new.enqueued.zero?
  ensure
    Process.kill("TERM", server)
    Process.wait(server)
  end
  raise "the server failed" unless $?.success?
  raise "jobs were not counted" unless Sidekiq::Stats.new.processed == 21
  puts "done"
end

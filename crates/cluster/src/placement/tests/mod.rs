mod goals;
mod histories;
mod world;
